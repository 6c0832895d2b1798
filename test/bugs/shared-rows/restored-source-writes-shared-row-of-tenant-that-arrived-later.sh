#!/usr/bin/env bash
# After the backup of cell-1, tenant 3 arrives there, references an older shared row, and leaves with it. cell-1 is then restored.
# Expected: it refuses a write of that row, and accepts one of a resident's.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
. "$(dirname "$0")/../support/restored_cell.bash"
start_cluster
create_fixture
run_on_cells "CREATE TABLE account(id bigint PRIMARY KEY, password text); CREATE TABLE member(id bigint PRIMARY KEY, org int NOT NULL, account bigint REFERENCES account)"
run_on_source "INSERT INTO account VALUES (1), (2); INSERT INTO member VALUES (2, 2, 2)" && run_on_target "INSERT INTO org VALUES (3)" || exit
register_cells 'public.account: {kind: shared, unreferenced: stay}'
wait_until 60 has_result "$CELL_1_DSN" "SELECT state FROM cellshift.ownership WHERE tenant = '3'" foreign || exit
copy_cell_files cell-1
move_tenant() { cellshift move start 3 --to "$1" --wait --timeout 90s >/dev/null && cellshift move purge 3 --timeout 90s >/dev/null || exit; }
move_tenant cell-1
run_sql "$(get_router_dsn 3)" "INSERT INTO member VALUES (3, 3, 1)" || exit
move_tenant cell-2
restore_cell_files cell-1 "$CELL_1_DSN"
wait_until 60 has_result "$CELL_1_DSN" "SELECT cellshift.is_server_recorded()" t || exit
wait_until 60 run_on_source "UPDATE account SET password = 'changed' WHERE id = 2" || record_failure "write of the resident's shared row"
expect_equal "write of the departed row" "ERROR:  40001" "$(try_sql "$CELL_1_APP_DSN" "UPDATE account SET password = 'lost' WHERE id = 1")"
finish_case
