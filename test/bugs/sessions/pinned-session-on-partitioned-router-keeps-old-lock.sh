#!/usr/bin/env bash
# A client of a router that has lost the controllers holds a session advisory lock. The tenant moves, and another client takes that lock on the new owner.
# Expected: the holder's next statement, 3 s after the cutover, ends its session with FATAL 40001. Control: the router reaches the controllers.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
start_cluster
create_fixture
register_cells
open_session second "$(get_router_dsn 1)"
start_partitionable_router
start_ready_move
open_session holder "$(get_router_dsn 1)"
run_in_session holder "SELECT FROM pg_advisory_lock(7)"
is_control || partition_router
run_cutover_or_accept_refusal
sleep 3
[ "$(run_in_session second "SELECT pg_try_advisory_lock(7)")" = t ] || finish_case
expect_match "next statement of the first holder" 'FATAL:  40001' "$(run_in_session holder "UPDATE proj SET n = 1 WHERE id = 1 RETURNING 'acknowledged'")"
finish_case
