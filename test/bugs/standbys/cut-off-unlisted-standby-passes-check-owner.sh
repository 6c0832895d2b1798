#!/usr/bin/env bash
# A standby that the source's DSN omits is cut off without a reset. Its primary notices that, and the standby does not. After the move, a client updates a row
# through the router, and reads it on that standby with check_owner. Expected: check_owner refuses, or the read is current, and the standby gets the seal when it streams again.
# Control: the standby keeps streaming.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
. "$(dirname "$0")/../support/replication_proxy.bash"
start_cluster --standbys 1 --replication async
create_fixture
start_replication_proxy 2 1
all_servers_dsn=$CELL_1_DSN
CELL_1_DSN=$(get_server_dsn "$CELL_1_DSN" 1)
register_cells
wait_for_standby 2
if ! is_control; then
  suspend_replication_proxy
  run_sql "$CELL_1_DSN" "SELECT FROM pg_stat_replication, pg_terminate_backend(pid)" || exit
fi
start_ready_move
run_cutover
expect_current_standby_read 2
kill -CONT "$replication_proxy_pid"
wait_until 60 has_standby_seal 2 "$all_servers_dsn" || record_failure "the standby lacks the seal after it streams again"
finish_case
