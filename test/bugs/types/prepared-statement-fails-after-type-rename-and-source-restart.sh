#!/usr/bin/env bash
# A session prepares a statement. The source restarts, the result's type is renamed, and the tenant moves.
# Expected: the statement still runs. CONTROL=1 omits the restart.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/renamed_row_type.bash"
start_cluster_with_view
prepare_statement
if ! is_control; then
  stop_node cell-1 INT
  restart_processes
  wait_until 60 has_result "$(get_router_dsn 1)" "SELECT get_summary()" "(1)" || exit
fi
rename_view
start_ready_move
cut_over_session
expect_equal "result after the move" "(1)" "$(execute_statement)"
finish_case
