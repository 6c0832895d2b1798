#!/usr/bin/env bash
# After a backup of cell-1, tenant 1 deletes its reference to shared account 2, and moves without that row. cell-1 is restored, and the old copy is purged.
# Expected: account 2, which the backup has and no client has deleted, is on one cell. CONTROL=1 takes the backup after the reference's deletion.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
. "$(dirname "$0")/../support/restored_cell.bash"
start_cluster
create_fixture
run_on_cells "CREATE TABLE account(id bigint PRIMARY KEY, password text); CREATE TABLE member(id bigint PRIMARY KEY, org int NOT NULL, account bigint REFERENCES account)"
run_on_source "INSERT INTO account VALUES (1, 'first'), (2, 'first'), (3, 'first'); INSERT INTO member VALUES (1, 1, 1), (2, 1, 2), (3, 1, 3)" || exit
run_on_target "INSERT INTO account VALUES (3, 'resident')" || exit
register_cells 'public.account: {kind: shared, unreferenced: stay}'
is_control || copy_cell_files cell-1
wait_until 30 run_on_router "DELETE FROM member WHERE id > 1" || exit
is_control && copy_cell_files cell-1
start_ready_move
run_cutover
restore_cell_files cell-1 "$CELL_1_DSN"
wait_until 60 has_result "$CELL_1_DSN" "SELECT cellshift.is_server_recorded()" t || exit

expect_equal "write of account 2 on cell-1" second "$(try_sql "$CELL_1_APP_DSN" "UPDATE account SET password = 'second' WHERE id = 2 RETURNING password")"
cellshift move purge 1 --timeout 60s | tail -1
require_phase done 1s
expect_equal "copies of account 2 on both cells" 1 $(($(run_on_source "SELECT count(*) FROM account WHERE id = 2") + $(run_on_target "SELECT count(*) FROM account WHERE id = 2")))
expect_equal "account 3, whose key a resident of cell-2 has too" first "$(run_on_source "SELECT password FROM account WHERE id = 3")"
expect_equal "copies of the moved account 1 on cell-1" 0 "$(run_on_source "SELECT count(*) FROM account WHERE id = 1")"
finish_case
