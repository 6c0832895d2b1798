#!/usr/bin/env bash
# A backup has the failed audit of cell-1. The operator waives it, the tenant returns and leaves again, and the authority is restored.
# Expected: the purge audits the new copy, and needs no waiver. CONTROL=1 omits the restore.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/operator_functions.bash"
start_cluster
create_fixture
register_cells
start_ready_move
run_sql "$CELL_2_DSN" "SET cellshift.mover = on" "SET session_replication_role = replica" "DELETE FROM proj WHERE id = 2" || exit
run_cutover
cellshift move audit 1 --timeout 60s >/dev/null 2>&1 && exit
{ cellshift backup "$work_directory/authority.backup" && cellshift move audit 1 --waive && cellshift move revert 1 --timeout 60s &&
  cellshift move start 1 --to cell-2 --wait --timeout 60s; } >/dev/null || exit
if ! ((${CONTROL:-0})); then
  erase_authority
  wait_until 30 cellshift restore "$work_directory/authority.backup" && wait_until 60 has_fence_state "$CELL_1_DSN" 1 sealed || exit
fi
expect_equal "error of the purge" "" "$(cellshift move purge 1 --timeout 90s 2>&1 | grep '^Error')"
finish_case
