#!/usr/bin/env bash
# The source's files are restored in place to a time before the move, as a volume snapshot does, while the controller is down. A stale direct connection calls check_owner and writes tenant 1.
# Expected: the write is refused. Control: the source only restarts.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
start_cluster
create_fixture
register_cells
data_directory=$cluster_directory/cell-1/data
stop_node cell-1 INT
cp -a "$data_directory" "$work_directory/snapshot" || exit
restart_processes
start_ready_move
run_cutover
stop_node cell-1 INT
if ! is_control; then
  # A volume snapshot keeps the inode of PG_VERSION, so that file is not replaced.
  rm "$work_directory/snapshot/PG_VERSION"
  find "$data_directory" -mindepth 1 -maxdepth 1 ! -name PG_VERSION -exec rm -rf {} + && mv "$work_directory"/snapshot/* "$data_directory" || exit
fi
pause_node controller-1
cellshift local start --dir "$cluster_directory" --timeout 10s >/dev/null 2>&1
wait_until 30 has_result "$CELL_1_APP_DSN" "SELECT 1" 1 || exit
run_on_target "UPDATE proj SET n = 1 WHERE id = 1" || exit
expect_equal "write on the old cell" "ERROR:  40001" "$(try_sql "$CELL_1_APP_DSN" "BEGIN" "SELECT FROM cellshift.check_owner('1')" "UPDATE proj SET n = 2 WHERE id = 1" "COMMIT" | tail -1)"
finish_case
