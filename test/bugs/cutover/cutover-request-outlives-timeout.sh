#!/usr/bin/env bash
# A writer delays a manual move past the timeout of `move cutover`, whose process is killed first. Then a request ends just before its attempt commits.
# Expected: no cutover follows the timeout, and a new request succeeds.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
. "$(dirname "$0")/../support/failpoints.bash"
start_cluster; create_fixture; register_cells; start_ready_move
is_waiting_for_request() { [ "$(get_move_field waiting_for)" = '`cellshift move cutover`' ]; }
is_requested() { [ "$(get_move_field cutover_requested)" = True ]; }

open_session writer "$(get_router_dsn 1)"
run_in_session writer "BEGIN; UPDATE proj SET n = n + 1 WHERE id = 1" >/dev/null
cellshift move cutover 1 --timeout 4s >/dev/null 2>&1 &
wait_until 10 is_requested || exit
kill -KILL $!
wait_until 20 is_waiting_for_request || record_failure "the request has outlived its timeout"
expect_match "error of a second request" 'The request has ended' "$(cellshift move cutover 1 --timeout 1s 2>&1 >/dev/null)"
expect_equal "commit of the writer" "" "$(run_in_session writer COMMIT)"
cellshift move wait 1 --phase moved --timeout 5s >/dev/null 2>&1
expect_equal "phase after the timeouts" "ready False" "$(get_move_field phase) $(get_move_field cutover_requested)"

arm_mover_suspension cutover/before-commit
cellshift move cutover 1 --no-wait >/dev/null || exit
SECONDS=0; until is_mover_suspended; do ((SECONDS < 60)) || exit; sleep 0.01; done
cellshift move cutover 1 --timeout 1ms >/dev/null 2>&1
resume_mover
has_attempt_ended() { [ "$(get_move_field phase)" != cutover ]; }
wait_until 60 has_attempt_ended
expect_equal "owner after a request that has ended in the attempt" cell-1 "$(get_owner_cell)"
run_cutover
finish_case
