#!/usr/bin/env bash
# Two tenants of different cells move to one target, and each writes the same value of a DEFERRABLE unique constraint. One round is delayed
# before its commit. One of the moves must stop, as it does if the rounds do not overlap (CONTROL=1).
. "$(dirname "$0")/../lib.sh"
start_cluster --cells 3
for dsn in "$CELL_1_APP_DSN" "$CELL_2_APP_DSN" "$CELL_3_APP_DSN"; do
  run_sql "$dsn" "CREATE TABLE org(id int PRIMARY KEY); CREATE TABLE proj(id bigint PRIMARY KEY, org int NOT NULL);
    CREATE TABLE note(id bigint PRIMARY KEY, proj bigint NOT NULL REFERENCES proj);
    CREATE TABLE theme(name text PRIMARY KEY); INSERT INTO theme VALUES ('plain');
    CREATE TABLE site(id int PRIMARY KEY, org int NOT NULL, host text UNIQUE DEFERRABLE, theme text REFERENCES theme)" || exit
done
run_on_source "INSERT INTO org VALUES (1)" && run_sql "$CELL_3_APP_DSN" "INSERT INTO org VALUES (3)" || exit
register_cells 'public.theme: {kind: shared, immutable: true}'
cellshift cell add cell-3 --dsn "$CELL_3_DSN" >/dev/null || exit
start_ready_move
{ cellshift move start 3 --to cell-2 --cutover manual && cellshift move wait 3 --phase ready --timeout 60s; } >/dev/null 2>&1 || exit

# wait_for_target_row FROM_CLAUSE TIMEOUT_SECONDS
wait_for_target_row() {
  local deadline=$((SECONDS + $2))
  until [ "$(run_on_target "SELECT EXISTS (SELECT FROM $1)")" = t ]; do ((SECONDS < deadline)) || return; sleep 0.05; done
}
# This row lock only delays the round of tenant 1, after its insert.
run_on_target <<SQL >/dev/null &
BEGIN;
SELECT FROM theme FOR UPDATE;
\! touch $work_directory/open; until [ -e $work_directory/stop ]; do sleep 0.05; done
COMMIT;
SQL
lock_holder_pid=$!
release_lock() { touch "$work_directory/stop"; wait "$lock_holder_pid"; }
until [ -e "$work_directory/open" ]; do kill -0 "$lock_holder_pid" || exit; sleep 0.05; done
run_on_router "INSERT INTO site VALUES (1, 1, 'example.com', 'plain')" || exit
wait_for_target_row "pg_locks WHERE locktype = 'transactionid' AND NOT granted" 60 || exit
if [ "${CONTROL:-}" = 1 ]; then release_lock; wait_for_target_row "site WHERE org = 1" 60 || exit; fi
run_sql "$(get_router_dsn 3)" "INSERT INTO site VALUES (3, 3, 'example.com', NULL)" || exit
wait_for_target_row "site WHERE org = 3" 10
release_lock

for tenant in 1 3; do cellshift move cutover $tenant --timeout 20s >/dev/null 2>&1; echo "phase of tenant $tenant: $(get_move_field phase $tenant)"; done
expect_equal "duplicate values on the target" "" "$(run_on_target "SELECT host || '' FROM site WHERE cellshift.is_owned(org::text) GROUP BY 1 HAVING count(*) > 1")"
finish_case
