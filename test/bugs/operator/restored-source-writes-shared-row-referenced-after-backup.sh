#!/usr/bin/env bash
# After the source's backup, tenant 1 begins to reference an older shared row, and moves with it. The owner releases its assignments, and the source is restored.
# Expected: the source refuses a write of that row. CONTROL=1 takes the backup after the move.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../documented/helpers.bash"
. "$(dirname "$0")/restored_cell.bash"
start_cluster
create_fixture
run_on_cells "CREATE TABLE account(id bigint PRIMARY KEY, password text); CREATE TABLE member(id bigint PRIMARY KEY, org int NOT NULL, account bigint REFERENCES account)"
run_on_source "INSERT INTO account VALUES (1, 'first')" || exit
register_cells 'public.account: shared'
if ${copies_during_move:-false}; then start_ready_move; fi
is_control || copy_cell_files cell-1
wait_until 30 run_on_router "INSERT INTO member VALUES (1, 1, 1)" || exit
${copies_during_move:-false} || start_ready_move
run_cutover
cellshift move purge 1 --timeout 90s >/dev/null || exit
wait_until 60 has_result "$CELL_2_DSN" "SELECT count(*) FROM cellshift.row_assignment" 0 || exit
is_control && copy_cell_files cell-1
if ${pauses_owner:-false}; then pause_node cell-2; fi
restore_cell_files cell-1 "$CELL_1_DSN"
wait_until 60 has_result "$CELL_1_DSN" "SELECT cellshift.is_server_recorded()" t || exit
if ${pauses_owner:-false}; then resume_node cell-2; fi
expect_match "write of the shared row on the old cell" '^ERROR:  40001$' \
  "$(try_sql "$CELL_1_APP_DSN" "INSERT INTO account VALUES (1, 'second') ON CONFLICT (id) DO UPDATE SET password = 'second' RETURNING password")"
finish_case
