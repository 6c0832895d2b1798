#!/usr/bin/env bash
# Tenant 1 has moved to cell-2. While no controller runs, cell-1 is restored from a copy of its files that precedes the move.
# A router session of tenant 2 writes a row of tenant 1. Expected: the write is refused, or the owner has it. CONTROL=1 copies the files after the move.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
. "$(dirname "$0")/../support/restored_cell.bash"
start_cluster
create_fixture
register_cells
sleep 3
is_control || copy_cell_files cell-1
start_ready_move
run_cutover
is_control && copy_cell_files cell-1
wait_until 30 has_result "$(get_router_dsn 1)" "SELECT n FROM proj WHERE id = 1" 0 || exit
stop_node controller-1 KILL
restore_cell_files cell-1 "$CELL_1_DSN"
wait_until 10 has_result "$(get_router_dsn 2)" "SELECT 1 FROM org WHERE id = 2" 1
expected=0
run_sql "$(get_router_dsn 2)" "UPDATE proj SET n = 7 WHERE id = 1" && expected=7
expect_equal "value on the owner" "$expected" "$(run_on_router "SELECT n FROM proj WHERE id = 1")"
finish_case
