#!/usr/bin/env bash
# Reverse replication from cell-2 to cell-1 applies row 77, and ends. Cell-2 loses that row in a restore, and the tenant moves on to cell-3, where it deletes row 2.
# Expected: the purge preserves row 77. CONTROL=1 omits the restore, and the purge must then preserve nothing.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
. "$(dirname "$0")/../support/restored_cell.bash"
. "$(dirname "$0")/../support/third_cell.bash"
start_three_cells
move_tenant cell-2
cellshift move audit 1 --timeout 60s >/dev/null || exit
copy_cell_files cell-2
wait_until 30 run_on_router "INSERT INTO proj(id, org) VALUES (77, 1) ON CONFLICT DO NOTHING" &&
  wait_until 60 has_result "$CELL_1_DSN" "SELECT count(*) FROM proj WHERE id = 77" 1 || exit
cellshift move start 1 --to cell-3 --cutover manual >/dev/null || exit
require_phase ready
expected_keys=
if ! is_control; then
  restore_cell_files cell-2 "$CELL_2_DSN"
  expected_keys={77}
fi
run_cutover
wait_until 30 run_on_router "DELETE FROM proj WHERE id = 2" && cellshift move purge 1 --timeout 90s >/dev/null || exit
keys_sql="SELECT key FROM cellshift.copy_audit_difference WHERE old_rows IS NOT NULL"
is_control || keys_sql+=" AND key <> '{2}'"
expect_equal "preserved keys" "$expected_keys" "$(run_sql "$CELL_1_DSN" "$keys_sql")"
finish_case
