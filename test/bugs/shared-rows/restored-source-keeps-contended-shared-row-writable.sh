#!/usr/bin/env bash
# Two tenants reference a shared row when the source's backup is taken. The neighbour's reference ends, tenant 1 moves with the row, and the source is restored.
# Expected: only one cell accepts a write of the row, and a purge leaves no neighbour without it. CONTROL=1 takes the backup after the move.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
. "$(dirname "$0")/../support/restored_cell.bash"
start_cluster
create_fixture
run_on_cells "CREATE TABLE account(id bigint PRIMARY KEY, password text); CREATE TABLE member(id bigint PRIMARY KEY, org int NOT NULL, account bigint REFERENCES account)"
run_on_source "INSERT INTO account VALUES (1, 'first'); INSERT INTO member VALUES (1, 1, 1), (2, 2, 1)" || exit
register_cells 'public.account: shared'
is_control || copy_cell_files cell-1
wait_until 30 run_on_source "DELETE FROM member WHERE id = 2" || exit
start_ready_move
run_cutover
is_control && copy_cell_files cell-1
restore_cell_files cell-1 "$CELL_1_DSN"
wait_until 60 has_result "$CELL_1_DSN" "SELECT cellshift.is_server_recorded()" t || exit

expect_match "write of the shared row on the old cell" "^ERROR" "$(try_sql "$CELL_1_APP_DSN" "UPDATE account SET password = 'second' WHERE id = 1 RETURNING password")"
expect_equal "neighbours' references to rows that a purge would delete" 0 \
  "$(run_sql "$CELL_1_DSN" "SELECT count(*) FROM member JOIN cellshift.row_assignment ON key = ARRAY[account::text] WHERE org = 2")"
finish_case
