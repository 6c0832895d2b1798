#!/usr/bin/env bash
# Tenant 1 moves with its shared row. The source is then restored from a backup that precedes the move, and a controller confirms it.
# Expected: the source refuses a write of that row, and a neighbour's reference to it. CONTROL=1 takes the backup after the move.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
. "$(dirname "$0")/../support/restored_cell.bash"
start_cluster
create_fixture
run_on_cells "CREATE TABLE account(id bigint PRIMARY KEY, password text); CREATE TABLE member(id bigint PRIMARY KEY, org int NOT NULL, account bigint REFERENCES account)"
run_on_source "INSERT INTO account VALUES (1, 'first'); INSERT INTO member VALUES (1, 1, 1)" || exit
register_cells 'public.account: shared'
is_control || copy_cell_files cell-1
start_ready_move
run_cutover
is_control && copy_cell_files cell-1
restore_cell_files cell-1 "$CELL_1_DSN"
wait_until 60 has_result "$CELL_1_DSN" "SELECT cellshift.is_server_recorded()" t || exit

expect_equal "write of an owned row on the old cell" "ERROR:  40001" "$(try_sql "$CELL_1_APP_DSN" "UPDATE proj SET n = 1 WHERE id = 1")"
expect_match "write of the shared row on the old cell" "^ERROR" "$(try_sql "$CELL_1_APP_DSN" "UPDATE account SET password = 'second' WHERE id = 1 RETURNING password")"
expect_match "neighbour's reference through the router" "^ERROR" "$(try_sql "$(get_router_dsn 2)" "INSERT INTO member VALUES (2, 2, 1) RETURNING id")"
run_on_router "UPDATE account SET password = 'third' WHERE id = 1" || exit
cellshift move revert 1 --timeout 90s >/dev/null
expect_equal "shared row after a revert" "cell-1 third" "$(get_owner_cell) $(run_on_source "SELECT password FROM account WHERE id = 1")"
finish_case
