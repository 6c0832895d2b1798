#!/usr/bin/env bash
# A direct connection has an open write transaction of tenant 1, and the move has --cancel-writers-after 1s.
# Expected: the transaction commits, or fails with the retryable 40001. Control: the connection goes through the router.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
start_cluster
create_fixture
register_cells
start_ready_move --cancel-writers-after 1s
dsn=$CELL_1_APP_DSN; is_control && dsn=$(get_router_dsn 1)
open_session writer "$dsn"
run_in_session writer "BEGIN; UPDATE proj SET n = 1 WHERE id = 1"
run_cutover
expect_match "result of COMMIT" '^$|40001' "$(run_in_session writer COMMIT | head -1)"
finish_case
