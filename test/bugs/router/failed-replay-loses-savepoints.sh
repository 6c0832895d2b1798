#!/usr/bin/env bash
# A transaction reads a row that another client then changes. After the cutover it writes under a savepoint. The router's replay finds the difference, and reports 40001.
# A framework then rolls back to its savepoint. If that fails, its error replaces the 40001 that the application would retry.
# Expected: the rollback succeeds, or fails with 40001.
# CONTROL=1 begins the transaction before the move, so that the router tries no replay.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
start_cluster
create_fixture
register_cells
is_control || { start_ready_move; sleep 1; }
open_session client "$(get_router_dsn 1)"
[ "$(run_in_session client "BEGIN; SELECT n FROM proj WHERE id = 1")" = 0 ] || exit
is_control && start_ready_move
run_on_router "UPDATE proj SET n = 1 WHERE id = 1" || exit
run_cutover
[ "$(run_in_session client "SAVEPOINT nested; INSERT INTO note VALUES (1, 1)")" = "ERROR:  40001" ] || exit
expect_match "rollback to the savepoint" '^(|ERROR:  40001)$' "$(run_in_session client "ROLLBACK TO nested")"
close_session client
finish_case
