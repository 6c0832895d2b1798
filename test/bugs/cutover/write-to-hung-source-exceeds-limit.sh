#!/usr/bin/env bash
# The source hangs for 8 s when the cutover is requested, and a routed write has been sent to it.
# Expected: the write ends within 5 s (the check allows 7 s). Control: the source does not hang.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
start_cluster
create_fixture
register_cells
# The default of 15 s would end the write before the check on a slow machine.
start_extra_router --cell-timeout 10m
start_ready_move
open_session writer "$(get_router_dsn 1)"
run_in_session writer "BEGIN; UPDATE proj SET n = 1 WHERE id = 1" || exit
is_control || pause_node cell-1
send_to_session writer 'UPDATE proj SET n = 1 WHERE id = 2 \; COMMIT'
request_cutover
sleep 7
expect_equal "finished writes" 1 "$(grep -cE 'END_OF_RESULT|connection to server' "$work_directory/writer.output")"
finish_case
