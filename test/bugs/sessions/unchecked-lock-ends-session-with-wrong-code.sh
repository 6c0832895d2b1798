#!/usr/bin/env bash
# A session takes an advisory lock through dynamic SQL. Its tenant moves, and the old cell refuses its next write before its router has the new route.
# Expected: FATAL 40001, as for every pinned session, and the write is not applied. CONTROL=1 takes the lock in the statement.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
start_cluster
create_fixture
run_on_cells "CREATE FUNCTION evaluate(expression text) RETURNS void LANGUAGE plpgsql AS 'BEGIN EXECUTE expression; END'"
register_cells
start_partitionable_router
start_ready_move
open_session client "$(get_router_dsn 1)"
lock_sql="SELECT evaluate('SELECT pg_adv' || 'isory_lock(7)')"; is_control && lock_sql="SELECT pg_advisory_lock(7)"
# A router checks the locks of a backend that has been idle for 5 s. So the client waits for lock 8 until the cutover has ended.
open_session blocker "$CELL_1_DSN"
run_in_session blocker "SELECT pg_advisory_lock(8)"
send_to_session client "$lock_sql; SELECT pg_advisory_xact_lock(8); UPDATE proj SET n = 1 WHERE id = 1"
wait_until 60 has_result "$CELL_1_DSN" "SELECT count(*) FROM pg_locks WHERE locktype = 'advisory' AND (classid, objid) = (0, 8) AND NOT granted" 1 || exit
expect_equal "another session gets the lock" f "$(run_on_source "SELECT pg_try_advisory_lock(7)")"
partition_router
run_cutover
run_in_session blocker "SELECT pg_advisory_unlock(8)"
expect_match "result of the write" '^FATAL:  40001' "$(read_from_session client | grep -m 1 .)"
expect_equal "value on the new owner" 0 "$(run_on_target "SELECT n FROM proj WHERE id = 1")"
finish_case
