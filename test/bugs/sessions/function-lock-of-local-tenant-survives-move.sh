#!/usr/bin/env bash
# A client names tenant 1 with SET LOCAL and takes a session advisory lock through a function. It is then idle until the router has pinned it.
# Tenant 1 moves, and another client takes the same lock on cell-2.
# Expected: the first client's session has ended, at the latest with its next statement.
# CONTROL=1 takes the lock in the statement itself.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
start_cluster
create_fixture
run_on_cells "CREATE FUNCTION try_job_lock(job bigint) RETURNS boolean LANGUAGE sql RETURN pg_try_advisory_lock(job)"
register_cells
lock_function=try_job_lock
is_control && lock_function=pg_try_advisory_lock
open_session holder "$ROUTER_1_DSN"
[ "$(run_in_session holder "BEGIN; SET LOCAL cellshift.tenant = '1'; SELECT $lock_function(7); COMMIT")" = t ] || exit
sleep 15 # A router examines a connection after 10 s without use.
start_ready_move
run_cutover
[ "$(run_on_router "SELECT pg_try_advisory_lock(7)")" = t ] || exit
sleep 1
expect_equal "first line of the holder's next statement" "FATAL:  40001" "$(run_in_session holder "SELECT 'connected'" | head -1)"
close_session holder
finish_case
