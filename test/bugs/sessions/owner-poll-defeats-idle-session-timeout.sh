#!/usr/bin/env bash
# An idle routed session holds an advisory lock and has idle_session_timeout = 15 s, while the only controller is down.
# Expected: the server ends the session and releases the lock. CONTROL=1 keeps the controller.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
start_cluster; create_fixture; register_cells
open_session holder "$(get_router_dsn 1)"
run_in_session holder "SELECT FROM pg_advisory_lock(12); SET idle_session_timeout = '15s'"
is_control || stop_node controller-1 KILL
query="SELECT count(*) FROM pg_locks WHERE locktype = 'advisory' AND objid = 12"
wait_until 25 has_result "$CELL_1_APP_DSN" "$query" 0
expect_equal "holders of the lock" 0 "$(try_sql "$CELL_1_APP_DSN" "$query")"
finish_case
