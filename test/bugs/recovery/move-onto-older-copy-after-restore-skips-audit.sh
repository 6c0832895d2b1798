#!/usr/bin/env bash
# The first copy loses row 2 through a write that bypasses the fence, so its audit fails. The tenant moves on to cell-3. The authority is restored from a backup
# that precedes both moves, and a further move gets an audit. Expected: a move onto cell-1 preserves row 2 past a later purge. CONTROL=1 omits the further move.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/operator_functions.bash"
. "$(dirname "$0")/../support/third_cell.bash"
start_three_cells
cellshift backup "$work_directory/authority.backup" >/dev/null || exit
start_ready_move
run_sql "$CELL_2_DSN" "SET cellshift.mover = on" "SET session_replication_role = replica" "DELETE FROM proj WHERE id = 2" || exit
run_cutover
cellshift move audit 1 --timeout 60s >/dev/null 2>&1 && exit
move_tenant cell-3
erase_authority
wait_until 30 cellshift restore "$work_directory/authority.backup" || exit
wait_until 60 has_fence_state "$CELL_2_DSN" 1 sealed || exit

((${CONTROL:-0})) || move_tenant cell-2
move_tenant cell-1
move_tenant cell-2
cellshift move purge 1 --timeout 90s >/dev/null || exit
expect_equal "preserved images of row 2" t "$(run_sql "$CELL_1_DSN" "SELECT count(*) > 0 FROM cellshift.copy_audit_difference WHERE key = '{2}' AND old_rows IS NOT NULL")"
finish_case
