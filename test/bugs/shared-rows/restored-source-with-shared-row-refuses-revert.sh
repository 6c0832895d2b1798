#!/usr/bin/env bash
# Tenant 1 moves with a shared row and its child. The source is then restored from a backup that precedes the move.
# Expected: a revert repairs the old copy. CONTROL=1 takes the backup after the move.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
. "$(dirname "$0")/../support/restored_cell.bash"
start_cluster
create_fixture
run_on_cells "CREATE TABLE account(id bigint PRIMARY KEY, password text); CREATE TABLE member(id bigint PRIMARY KEY, org int NOT NULL, account bigint REFERENCES account)"
run_on_source "INSERT INTO account VALUES (1, 'first'); INSERT INTO member VALUES (1, 1, 1)" || exit
run_on_cells "CREATE TABLE api_key(id bigint PRIMARY KEY, account bigint NOT NULL REFERENCES account)"
run_on_source "INSERT INTO api_key VALUES (1, 1)" || exit
register_cells 'public.account: shared' 'public.api_key: {parent: {column: account, table: public.account}}'
is_control || copy_cell_files cell-1
start_ready_move
run_cutover
is_control && copy_cell_files cell-1
run_on_router "UPDATE account SET password = 'second' WHERE id = 1" || exit
restore_cell_files cell-1 "$CELL_1_DSN"
wait_until 60 has_result "$CELL_1_DSN" "SELECT cellshift.is_server_recorded()" t || exit

cellshift move revert 1 --timeout 60s >/dev/null
expect_equal "owner after move revert" cell-1 "$(get_owner_cell)"
expect_equal "shared row" second "$(run_on_router "SELECT password FROM account WHERE id = 1")"
finish_case
