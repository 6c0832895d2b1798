#!/usr/bin/env bash
# The copy loses a row after its verification, through a write that bypasses the fence. After the cutover the application deletes that row, which matches nothing.
# The audit fails, and the operator runs `move restore` without --confirm. Expected: the row stays deleted. Control: the copy loses no row.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
start_cluster
create_fixture
register_cells
start_ready_move
is_control || run_sql "$CELL_2_DSN" "SET cellshift.mover = on" "SET session_replication_role = replica" "DELETE FROM proj WHERE id = 2" || exit
run_cutover_or_accept_refusal
run_on_router "DELETE FROM proj WHERE id = 2" || exit
cellshift move audit 1 --timeout 60s >/dev/null 2>&1 || cellshift move restore 1 --dsn "$CELL_1_DSN" --timeout 60s 2>&1 | tail -5
expect_equal "rows with the deleted key" 0 "$(run_on_router "SELECT count(*) FROM proj WHERE id = 2")"
finish_case
