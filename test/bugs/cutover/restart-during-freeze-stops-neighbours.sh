#!/usr/bin/env bash
# The mover and the controller end during a freeze, before any seal, and cell-1 restarts with its own disk.
# Expected: the router serves tenant 2 without a controller. CONTROL=1 requests no cutover.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/ownership.bash"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
. "$(dirname "$0")/../support/restored_cell.bash"
restart_source() {
  local data_directory=$cluster_directory/cell-1/data user_command=() pid
  pid=$(head -1 "$data_directory/postmaster.pid"); kill -INT "$pid" && wait_until 60 is_process_gone "$pid" || exit
  ((EUID == 0)) && user_command=(setpriv --reuid "$(stat -c %u "$data_directory")" --regid "$(stat -c %g "$data_directory")" --clear-groups)
  ("${user_command[@]}" postgres -D "$data_directory" >/dev/null 2>&1 &
    until [ -e "$work_directory/stop" ] || is_process_gone $!; do sleep 0.2; done; is_process_gone $! || kill -QUIT $!; wait) &
  wait_until 30 has_result "$CELL_1_DSN" "SELECT 1" 1 || exit
}
start_cluster
create_fixture
start_proxy "$CELL_2_DSN" 'cellshift.begin_attempt(' "kill -KILL $(get_pid controller-1) $(get_pid mover-1)"
CELL_2_DSN=$proxy_dsn
register_cells
start_ready_move
if is_control; then
  stop_node controller-1 KILL
  stop_node mover-1 KILL
else
  touch "$work_directory/armed"
  request_cutover
  wait_until 60 has_result "$CELL_2_DSN" "SELECT begun_attempt > 0 FROM cellshift.lease WHERE tenant = '1'" t || exit
fi
sleep 3 # The router then no longer counts its routes as current.
restart_source
expect_equal "write of tenant 2" 1 "$(run_sql "$(get_router_dsn 2)" "UPDATE proj SET n = 1 WHERE id = 3 RETURNING n" 2>&1)"
if ! is_control; then
  expect_match "neighbour's write of tenant 1, whose seal a restore could have removed" '^ERROR' "$(try_sql "$(get_router_dsn 2)" "UPDATE proj SET n = 1 WHERE id = 1")"
  stop_restored_cell cell-1
  restart_processes
  wait_until 60 has_result "$(get_router_dsn 1)" "UPDATE proj SET n = 2 WHERE id = 1 RETURNING n" 2 || record_failure "write of tenant 1 after the controller's return"
fi
finish_case
