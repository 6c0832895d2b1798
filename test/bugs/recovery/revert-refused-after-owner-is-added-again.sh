#!/usr/bin/env bash
# Tenant 1 has moved to cell-2. That cell is down, the operator removes it with --force, and adds it again when it returns.
# Expected: cell-1 still has the old copy, so `move revert` moves the tenant back. CONTROL=1 does not remove the cell.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
start_cluster
create_fixture
register_cells
start_ready_move
run_cutover
cellshift move audit 1 --timeout 60s >/dev/null || exit
stop_node cell-2 INT
is_control || cellshift cell remove cell-2 --force || exit
restart_processes
cellshift cell add cell-2 --dsn "$CELL_2_DSN" || exit
wait_until 30 has_result "$(get_router_dsn 1)" "UPDATE proj SET n = 7 WHERE id = 1 RETURNING n" 7 || exit
cellshift move revert 1 --timeout 60s >/dev/null
expect_equal "owner after the revert" cell-1 "$(get_owner_cell)"
finish_case
