#!/usr/bin/env bash
# After its verification, the copy loses row 2 through a write that bypasses the fence, so the audit fails. The authority is then restored from
# a backup that precedes the move. The operator moves the tenant back, later moves it out again, and purges. No audit is waived.
# Expected (docs/recovery.md, "The copy audit"): the move onto the old copy is refused, or row 2 stays preserved.
# CONTROL=1 takes the backup after the audit.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/operator_functions.bash"
start_cluster
create_fixture
register_cells
create_backup() { cellshift backup "$work_directory/authority.backup" >/dev/null || exit; }
((${CONTROL:-0})) || create_backup
start_ready_move
run_sql "$CELL_2_DSN" "SET cellshift.mover = on" "SET session_replication_role = replica" "DELETE FROM proj WHERE id = 2" || exit
run_cutover
cellshift move audit 1 --timeout 60s >/dev/null 2>&1 && exit
((${CONTROL:-0})) && create_backup
erase_authority
wait_until 30 cellshift restore "$work_directory/authority.backup" || exit
wait_until 60 has_fence_state "$CELL_1_DSN" 1 sealed || exit

count_row() { run_sql "$1" "SELECT count(*) FROM proj WHERE id = 2"; }
count_records() { run_sql "$CELL_1_DSN" "SELECT count(*) FROM cellshift.copy_audit_difference WHERE key = '{2}' AND old_rows IS NOT NULL"; }
if cellshift move start 1 --to cell-1 --wait --timeout 60s >/dev/null; then
  echo "after the move onto the old copy: row 2 on cell-1: $(count_row "$CELL_1_DSN"); preserved records: $(count_records)"
  cellshift move start 1 --to cell-2 --wait --timeout 60s >/dev/null && cellshift move purge 1 --timeout 60s >/dev/null
  cellshift move status 1
fi
expect_equal "row 2 exists on a cell or is preserved" 1 $(($(count_row "$CELL_1_DSN") + $(count_row "$CELL_2_DSN") + $(count_records) > 0))
finish_case
