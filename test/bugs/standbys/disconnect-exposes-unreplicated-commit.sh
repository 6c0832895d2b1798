#!/usr/bin/env bash
# A client disconnects while its commit waits for the synchronous standby, reconnects, and reads the row.
# After a failover, its next read must not be older. CONTROL=1 sends the write on a direct connection.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/synchronous_standby.bash"
start_cluster --standbys 1
create_fixture
register_cells
writer_dsn=$(get_router_dsn 1)
[ "${CONTROL:-}" = 1 ] && writer_dsn=$CELL_1_APP_DSN
run_on_router "UPDATE proj SET n = 1 WHERE id = 1" || exit
suspend_replication
psql -XqAt "$writer_dsn" -c "UPDATE proj SET n = 2 WHERE id = 1" &
client_pid=$!
wait_for_synchronous_wait
kill -KILL "$client_pid"; wait "$client_pid" 2>/dev/null
sleep 5
first_read=$(run_on_router "SELECT n FROM proj WHERE id = 1")
fail_over_source
second_read=$(run_on_router "SELECT n FROM proj WHERE id = 1") && [ -n "$first_read" ] || exit
expect_equal "read after the failover" "$first_read" "$second_read"
finish_case
