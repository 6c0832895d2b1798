#!/usr/bin/env bash
# Tenant 1 moves with two shared accounts, and deletes one on cell-2. cell-1 is restored from a backup that precedes the move, and the move is reverted.
# Expected: the deleted account stays deleted. CONTROL=1 takes the backup after the move.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
. "$(dirname "$0")/../support/restored_cell.bash"
start_cluster
create_fixture
run_on_cells "CREATE TABLE account(id bigint PRIMARY KEY, email text UNIQUE); CREATE TABLE member(id bigint PRIMARY KEY, org int NOT NULL, account bigint REFERENCES account)"
run_on_source "INSERT INTO account VALUES (1, 'a'), (2, 'b'); INSERT INTO member VALUES (1, 1, 1), (2, 1, 2)" || exit
register_cells 'public.account: shared'
is_control || copy_cell_files cell-1
start_ready_move ${move_flags:-}
run_cutover
is_control && copy_cell_files cell-1
run_on_router "DELETE FROM member WHERE id = 2; DELETE FROM account WHERE id = 2" || exit
restore_cell_files cell-1 "$CELL_1_DSN"
wait_until 60 has_result "$CELL_1_DSN" "SELECT cellshift.is_server_recorded()" t || exit
cellshift move revert 1 --timeout 90s >/dev/null
expect_equal "owner after the revert" cell-1 "$(get_owner_cell)"
expect_equal "deleted accounts after the revert" 0 "$(run_on_router "SELECT count(*) FROM account WHERE id = 2")"
finish_case
