#!/usr/bin/env bash
# The authority's backup and cell-1's files are copied before cell-2 is added, and tenant 1 moves there. Both are then restored, as in docs/recovery.md.
# Expected: before `cell add cell-2 --finish-recovery`, cell-1 does not serve the old rows. CONTROL=1 keeps cell-1's current files.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
. "$(dirname "$0")/../support/restored_cell.bash"
start_cluster
create_fixture
register_cells
cellshift cell remove cell-2 >/dev/null && cellshift backup "$work_directory/authority.backup" >/dev/null || exit
copy_cell_files cell-1
cellshift cell add cell-2 --dsn "$CELL_2_DSN" >/dev/null || exit
wait_until 30 run_on_router "UPDATE proj SET n = 1 WHERE id = 1" || exit
start_ready_move
run_cutover
run_on_router "UPDATE proj SET n = 7 WHERE id = 1" || exit

stop_node controller-1 KILL
stop_node mover-1 KILL
stop_node router-1 KILL
stop_node cell-1 INT
rm -rf "${cluster_directory:?}/controller-1"
is_control || { rm -rf "$cluster_directory/cell-1/data" && mv "$work_directory/backup" "$cluster_directory/cell-1/data"; } || exit
restart_processes
if is_control; then
  cellshift restore "$work_directory/authority.backup" --trust-restarted-cells || exit
elif ! output=$(cellshift restore "$work_directory/authority.backup" 2>&1); then
  expect_match "refusal of the restore" 'recover without the backup' "$output"
  apply_tenancy "$work_directory/tenancy.yaml" >/dev/null && cellshift cell add cell-1 --dsn "$CELL_1_DSN" || exit
fi

expected_value=7
if written_value=$(wait_until 10 run_on_router "UPDATE proj SET n = n + 1 WHERE id = 1 RETURNING n"); then
  expected_value=8
  expect_equal "value returned by the routed write" 8 "$written_value"
fi
cellshift cell add cell-2 --dsn "$CELL_2_DSN" --finish-recovery || exit
wait_until 10 has_result "$(get_router_dsn 1)" "SELECT n FROM proj WHERE id = 1" $expected_value
expect_equal "value after the recovery" $expected_value "$(run_on_router "SELECT n FROM proj WHERE id = 1" 2>&1)"
finish_case
