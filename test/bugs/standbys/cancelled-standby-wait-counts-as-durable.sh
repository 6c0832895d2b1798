#!/usr/bin/env bash
# The target's synchronous standby is stopped, and a watchdog cancels the statements of other roles than app that wait for it.
# PostgreSQL reports each such commit as successful, with a warning. The target then fails over to that standby.
# Expected: the route does not flip after those commits, so tenant 1 is served. CONTROL=1 omits the watchdog.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
. "$(dirname "$0")/../support/synchronous_standby.bash"
start_cluster --standbys 1
create_fixture
register_cells
start_ready_move
standby_pid=$(get_server_pid cell-2 True); kill -INT "$standby_pid" && wait_until 30 is_process_gone "$standby_pid" || exit
is_control || (until [ -e "$work_directory/stop" ] || [ -e "$work_directory/stop_watchdog" ]; do
  run_sql "$CELL_2_DSN" "SELECT pg_cancel_backend(pid) FROM pg_stat_activity WHERE wait_event = 'SyncRep' AND usename <> 'app'" >>"$work_directory/cancelled" 2>&1
  sleep 0.05
done) &
run_on_router "UPDATE proj SET n = 7 WHERE id = 1" || exit
cellshift move cutover 1 --timeout 10s >/dev/null 2>&1
is_control || wait_until 30 grep -qx t "$work_directory/cancelled" || exit
touch "$work_directory/stop_watchdog"
expect_equal "owner without the target's standby" cell-1 "$(get_owner_cell)"

# The standby returns, and is promoted before it can reach its primary.
sed -i '1i host replication all all reject' "$cluster_directory/cell-2/data/pg_hba.conf"; run_sql "$CELL_2_DSN" "SELECT pg_reload_conf()" >/dev/null || exit
timeout 5 cellshift local start --dir "$cluster_directory" >/dev/null 2>&1
cellshift local promote cell-2 --dir "$cluster_directory" >/dev/null || exit
wait_until 30 has_result "$(get_router_dsn 1)" "SELECT n FROM proj WHERE id = 1" 7
expect_equal "read after the target's failover" 7 "$(try_sql "$(get_router_dsn 1)" "SELECT n FROM proj WHERE id = 1")"
finish_case
