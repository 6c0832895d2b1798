#!/usr/bin/env bash
# Tenant 1 has moved to cell-2, and the controllers were recovered without a backup. Later cell-2 is lost for good.
# Expected: the remedy that cell list prints, move revert --accept-lost-writes, serves the complete copy on cell-1. CONTROL=1 keeps the controllers' data.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
. "$(dirname "$0")/../support/operator_functions.bash"
start_cluster
create_fixture
register_cells
start_ready_move
run_cutover
cellshift move audit 1 --timeout 60s >/dev/null || exit
if ! is_control; then erase_authority; register_cells; fi
wait_until 30 has_result "$(get_router_dsn 1)" "SELECT count(*) FROM proj WHERE org = 1" 2 || exit
sleep 3
stop_node cell-2 INT
cellshift cell remove cell-2 --force || exit
has_remedy() { cellshift cell list | grep -q -e 'move revert --accept-lost-writes'; }
wait_until 60 has_remedy || exit
cellshift move revert 1 --accept-lost-writes --timeout 30s
expect_equal "owner after the remedy" cell-1 "$(get_route_cell 1)"
finish_case
