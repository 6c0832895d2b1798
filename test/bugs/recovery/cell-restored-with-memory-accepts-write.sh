#!/usr/bin/env bash
# The source's primary is suspended, which stands for a snapshot with memory, and its standby takes over. Tenant 1 moves. While the controller is down, the promoted server
# stops and the suspended one continues. Expected: it refuses a direct write of tenant 1. Control: the suspended server restarts, as after a restore without memory.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
. "$(dirname "$0")/../support/replication_proxy.bash"
start_cluster --standbys 1 --replication async
create_fixture
register_cells
wait_for_standby 2
pause_node cell-1
promoted_dsn=$(get_server_dsn "$CELL_1_DSN" 2)
run_sql "$promoted_dsn" "SELECT FROM pg_promote()" || exit
start_ready_move
run_cutover
run_on_router "UPDATE proj SET n = 1 WHERE id = 1" || exit
stop_node controller-1 KILL
stop_node mover-1 KILL
stop_node cell-1-standby-1 QUIT
resume_node cell-1
if is_control; then
  stop_node cell-1 QUIT
  data_directory=$cluster_directory/cell-1/data
  user_command=(); ((EUID == 0)) && user_command=(setpriv --reuid "$(stat -c %u "$data_directory")" --regid "$(stat -c %g "$data_directory")" --clear-groups)
  ("${user_command[@]}" postgres -D "$data_directory" >/dev/null 2>&1 &
    until [ -e "$work_directory/stop" ]; do sleep 0.2; done; kill -QUIT $!; wait) &
fi
wait_until 60 has_result "$CELL_1_APP_DSN" "SELECT 1" 1 || exit
expect_equal "write on the old cell" "ERROR:  40001" "$(try_sql "$CELL_1_APP_DSN" "UPDATE proj SET n = 2 WHERE id = 1")"
finish_case
