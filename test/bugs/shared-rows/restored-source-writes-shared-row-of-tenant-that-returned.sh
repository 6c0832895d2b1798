#!/usr/bin/env bash
# At the backup of cell-1, tenant 1 has left it and tenant 3 is being imported. Both then arrive, reference an older shared row, and leave with it.
# Expected: after its restore, cell-1 refuses a write of those rows, accepts one of a resident's, and does not search again at a restart.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
. "$(dirname "$0")/../support/restored_cell.bash"
move_and_purge() { { cellshift move start "$1" --to "$2" --wait --timeout 90s && cellshift move purge "$1" --timeout 90s; } >/dev/null || exit; }
wait_for_resident_write() {
  wait_until 60 has_result "$CELL_1_DSN" "SELECT cellshift.is_server_recorded()" t || exit
  wait_until 60 run_on_source "UPDATE account SET password = 'changed' WHERE id = 2" 2>/dev/null || record_failure "write of the resident's shared row"
}
start_cluster
create_fixture
run_on_cells "CREATE TABLE account(id bigint PRIMARY KEY, password text); CREATE TABLE member(id bigint PRIMARY KEY, org int NOT NULL, account bigint REFERENCES account)"
run_on_source "INSERT INTO account VALUES (1), (2), (3); INSERT INTO member VALUES (2, 2, 2)" && run_on_target "INSERT INTO org VALUES (3)" || exit
register_cells 'public.account: {kind: shared, unreferenced: stay}'
move_and_purge 1 cell-2
{ cellshift move start 3 --to cell-1 --cutover manual && cellshift move wait 3 --phase ready --timeout 90s; } >/dev/null || exit
copy_cell_files cell-1
{ cellshift move cutover 3 --timeout 90s && cellshift move purge 3 --timeout 90s; } >/dev/null || exit
move_and_purge 1 cell-1
for tenant in 1 3; do
  run_sql "$(get_router_dsn $tenant)" "INSERT INTO member VALUES ($tenant, $tenant, $tenant)" || exit
  move_and_purge $tenant cell-2
done
restore_cell_files cell-1 "$CELL_1_DSN"
wait_for_resident_write
for tenant in 1 3; do
  expect_equal "write of the row of tenant $tenant" "ERROR:  40001" "$(try_sql "$CELL_1_APP_DSN" "UPDATE account SET password = 'lost' WHERE id = $tenant")"
done
# A second search would record the rows again.
run_sql "$CELL_1_DSN" "DELETE FROM cellshift.departed_row" || exit
stop_restored_cell cell-1
restart_processes
wait_for_resident_write
expect_equal "departed rows after a restart" 0 "$(run_sql "$CELL_1_DSN" "SELECT count(*) FROM cellshift.departed_row")"
finish_case
