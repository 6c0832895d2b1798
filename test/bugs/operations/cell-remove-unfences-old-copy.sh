#!/usr/bin/env bash
# Tenant 1 has moved to cell-2, and its old copy on cell-1 is not purged. The operator removes both cells, without --force, and adds them again.
# Expected: `cell remove` refuses while the old copy depends on a cell, or the tenant is routed to cell-2 again with all its writes.
# CONTROL=1 purges the old copy first.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/operator_functions.bash"
start_cluster
create_fixture
register_cells
cellshift move start 1 --to cell-2 --no-reverse --wait >/dev/null 2>&1 || exit
wait_until 60 has_fence_state "$CELL_2_DSN" 1 active && wait_until 60 has_fence_state "$CELL_1_DSN" 1 sealed || exit
sleep 2
run_on_router "INSERT INTO proj(id, org, path) VALUES (10, 1, 'after the move')" || exit
if [ -n "${CONTROL:-}" ]; then cellshift move purge 1 >/dev/null 2>&1 || exit; fi

cellshift cell remove cell-2 --delete-routes
cellshift cell remove cell-1 --delete-routes
cellshift cell add cell-1 --dsn "$CELL_1_DSN"; expect_equal "exit status of cell add cell-1" 0 $?
cellshift cell add cell-2 --dsn "$CELL_2_DSN"; expect_equal "exit status of cell add cell-2" 0 $?

wait_until 20 run_on_router "SELECT FROM org"
expect_equal "route of tenant 1" cell-2 "$(get_route_cell 1)"
expect_equal "rows read through the router" 1,2,10 "$(run_on_router "SELECT string_agg(id::text, ',' ORDER BY id) FROM proj WHERE org = 1" 2>&1)"
run_on_source "INSERT INTO proj(id, org, path) VALUES (11, 1, 'old copy')" 2>/dev/null
expect_equal "writes accepted by the old copy" 0 "$(run_sql "$CELL_1_DSN" "SELECT count(*) FROM proj WHERE id = 11")"
finish_case
