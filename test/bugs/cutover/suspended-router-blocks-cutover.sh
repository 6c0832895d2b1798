#!/usr/bin/env bash
# A router is suspended while one of its clients has an open write transaction of tenant 1. The operator requests the cutover with default settings.
# Expected: the tenant moves within 90 s. Control: the router is killed instead.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
start_cluster
create_fixture
register_cells
start_ready_move
open_session writer "$(get_router_dsn 1)"
run_in_session writer "BEGIN; UPDATE proj SET n = 1 WHERE id = 1"
if is_control; then stop_node router-1 KILL; else pause_node router-1; fi
request_cutover
require_phase moved 90s
finish_case
