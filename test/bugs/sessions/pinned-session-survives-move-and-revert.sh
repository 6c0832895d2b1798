#!/usr/bin/env bash
# A routed client takes a session advisory lock, reads a counter, and sends BEGIN. The tenant moves, a second client increments the counter under the same lock, and the move is reverted.
# The first client then writes its value plus 1. Expected: it gets an error, the second client does not get the lock, or the counter is 2. Control: BEGIN follows the revert.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
start_cluster
create_fixture
register_cells
start_ready_move
open_session holder "$(get_router_dsn 1)"
expect_equal "counter under the lock" 0 "$(run_in_session holder "SELECT FROM pg_advisory_lock(7); SELECT n FROM proj WHERE id = 1" | xargs)"
is_control || run_in_session holder BEGIN
request_lasting_cutover 1 30s >/dev/null 2>&1
second_result=$(try_sql "$(get_router_dsn 1)" "UPDATE proj SET n = n + 1 WHERE id = 1 AND pg_try_advisory_xact_lock(7) RETURNING n")
[ "$second_result" = 1 ] || { echo "the second client has not got the lock"; finish_case; }
cellshift move revert 1 --timeout 30s >/dev/null 2>&1
echo "owner $(get_owner_cell): $(get_move_field waiting_for)"
errors=$(run_in_session holder "$(is_control && echo "BEGIN;") UPDATE proj SET n = 1 WHERE id = 1; COMMIT")
[ -z "$errors" ] || { echo "the first client has failed: $errors"; finish_case; }
expect_equal "counter after two acknowledged increments" 2 "$(run_on_router "SELECT n FROM proj WHERE id = 1")"
finish_case
