#!/usr/bin/env bash
# A backup is restored while tenant 1, which keeps writing, has a move with --on-collision remap at phase ready.
# Expected (docs/recovery.md, step 5): `move purge` deletes the partial copy, and no status reports a move out of cell-2.
# CONTROL=1 has no colliding IDs, so the copy keeps the source's IDs.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/operator_functions.bash"
start_cluster
create_fixture
[ -n "${CONTROL:-}" ] || run_on_target "INSERT INTO org VALUES (3); INSERT INTO proj(id, org, path) VALUES (1, 3, 'x')" || exit
register_cells 'public.proj: {column: org, remap: true}'
start_ready_move --on-collision remap
cellshift backup "$work_directory/authority.backup" >/dev/null || exit
erase_authority
cellshift restore "$work_directory/authority.backup" >/dev/null && wait_until 30 has_fence_state "$CELL_2_DSN" 1 sealed || exit

echo "UPDATE proj SET n = n + 1 WHERE id = 1" >"$work_directory/write.sql"
pgbench -n -T 12 -R 200 -f "$work_directory/write.sql" "$(get_router_dsn 1)" >/dev/null 2>&1 &
sleep 2
cellshift move purge 1 --timeout 60s >/dev/null || cellshift move status 1 | cut -c1-120
expect_equal "rows of the partial copy" 0 "$(run_sql "$CELL_2_DSN" "SELECT count(*) FROM proj WHERE org = 1")"
finish_case
