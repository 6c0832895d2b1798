#!/usr/bin/env bash
# An autocommit DO block has no transaction control, but names the column committed_at. It waits for a lock while the tenant is cut over, and then writes.
# Expected: the router replays the block on the new owner, or reports 40001. The block is atomic, so it cannot have been applied in part.
# CONTROL=1 names the column pushed_at instead.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
column_name=committed_at
is_control && column_name=pushed_at
start_cluster
create_fixture
run_on_cells "ALTER TABLE proj ADD $column_name date"
register_cells
start_ready_move
open_session blocker "$CELL_1_APP_DSN"
run_in_session blocker "SELECT pg_advisory_lock(7)" >/dev/null || exit
try_sql "$(get_router_dsn 1)" "DO \$\$ BEGIN PERFORM pg_advisory_xact_lock(7); UPDATE proj SET $column_name = '2024-01-01', n = n + 1 WHERE id = 1; END \$\$" >"$work_directory/result" &
client_pid=$!
wait_until 30 has_result "$CELL_1_DSN" "SELECT count(*) FROM pg_locks WHERE locktype = 'advisory' AND objid = 7 AND NOT granted" 1 || exit
run_cutover
close_session blocker
wait "$client_pid"
expect_match "result of the block and value of n" '^(/1|ERROR:  40001/0)$' "$(cat "$work_directory/result")/$(run_on_router "SELECT n FROM proj WHERE id = 1")"
finish_case
