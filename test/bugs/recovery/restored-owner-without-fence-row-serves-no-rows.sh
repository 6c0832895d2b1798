#!/usr/bin/env bash
# After a dump of cell-2, tenant 5 signs up on cell-1 and moves to cell-2. The dump is restored on another server, and registered with `cell add`.
# Expected (docs/recovery.md, "the cell has lost a committed move"): tenant 5 stays refused, also for a direct transaction with check_owner.
# CONTROL=1 lets the tenant sign up before the dump.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/operator_functions.bash"
start_cluster --cells 3
create_fixture
register_cells
sign_up() {
  cellshift tenant create 5 --cell cell-1 >/dev/null && run_on_source "INSERT INTO org VALUES (5); INSERT INTO proj(id, org) VALUES (50, 5)" || exit
}
[ -z "${CONTROL:-}" ] || sign_up
sleep 2
{ pg_dumpall --roles-only -d "$CELL_2_DSN" | grep cellshift_cell; pg_dump "$CELL_2_DSN"; } >"$work_directory/cell-2.sql" || exit
[ -n "${CONTROL:-}" ] || sign_up
cellshift move start 5 --to cell-2 --wait --timeout 60s >/dev/null || exit

run_as_server_user pg_ctl -D "$cluster_directory/cell-2/data" -m immediate stop >/dev/null || exit
run_sql "$CELL_3_DSN" <"$work_directory/cell-2.sql" >/dev/null && cellshift cell add cell-2 --dsn "$CELL_3_DSN" || exit
sleep 10
cellshift cell list | cut -c1-260
echo "router: $(run_sql "$(get_router_dsn 5)" "SELECT count(*) FROM proj WHERE org = 5" 2>&1 | head -1)"
run_guarded() { run_sql "$CELL_3_APP_DSN" "BEGIN; SELECT FROM cellshift.check_owner('5'); $1; COMMIT" 2>/dev/null | xargs; }
expect_equal "result of a guarded read" "" "$(run_guarded "SELECT count(*) FROM proj WHERE org = 5")"
expect_equal "result of a guarded write" "" "$(run_guarded "INSERT INTO proj(id, org) VALUES (51, 5) RETURNING id")"
expect_equal "result of an unguarded write" "" "$(run_sql "$CELL_3_APP_DSN" "INSERT INTO proj(id, org) VALUES (52, 5) RETURNING id" 2>/dev/null)"
finish_case
