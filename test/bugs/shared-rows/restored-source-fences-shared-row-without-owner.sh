#!/usr/bin/env bash
# Tenant 1 moves with its shared row. The source is restored from an earlier backup while the owner hangs.
# Expected: the source refuses a write of that row, and a revert makes the owner's version writable there. CONTROL=1 leaves the owner running.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
. "$(dirname "$0")/../support/restored_cell.bash"
start_cluster
create_fixture
run_on_cells "CREATE TABLE account(id bigint PRIMARY KEY, password text); CREATE TABLE member(id bigint PRIMARY KEY, org int NOT NULL, account bigint REFERENCES account)"
run_on_source "INSERT INTO account VALUES (1, 'first'); INSERT INTO member VALUES (1, 1, 1)" || exit
register_cells 'public.account: shared'
copy_cell_files cell-1
start_ready_move
run_cutover
run_on_router "UPDATE account SET password = 'second'" || exit
is_control || pause_node cell-2
restore_cell_files cell-1 "$CELL_1_DSN"
wait_until 90 has_result "$CELL_1_DSN" "SELECT cellshift.is_server_recorded()" t || exit
is_control || resume_node cell-2

expect_equal "write of the shared row on the old cell" "ERROR:  40001" "$(try_sql "$CELL_1_APP_DSN" "UPDATE account SET password = 'lost'")"
wait_until 60 has_result "$(get_router_dsn 1)" "SELECT password FROM account" second || exit
cellshift move revert 1 --timeout 90s | tail -1
expect_equal "shared row after a revert" "cell-1 second!" "$(get_owner_cell) $(try_sql "$CELL_1_APP_DSN" "UPDATE account SET password = password || '!' RETURNING password")"
finish_case
