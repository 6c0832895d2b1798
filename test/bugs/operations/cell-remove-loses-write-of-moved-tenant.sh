#!/usr/bin/env bash
# Tenant 1 has moved to cell-2, and cell-1 keeps its old copy. Without --force, the operator removes both cells and adds them again.
# Expected: `cell remove` refuses while the old copy depends on the fence, or the route returns to cell-2 with the acknowledged write.
# CONTROL=1 purges the old copy first.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/ownership.bash"
is_export_ended() { [ "$(run_sql "$CELL_2_DSN" "SELECT state FROM cellshift.ownership WHERE tenant = '1'")" = active ]; }
start_cluster
create_fixture
register_cells
start_ready_move --no-reverse
run_cutover
wait_until 60 is_export_ended || exit
sleep 3
run_on_router "UPDATE proj SET n = 7 WHERE id = 1" || exit
if is_control; then cellshift move purge 1 --timeout 60s >/dev/null 2>&1 || exit; fi
for cell in cell-2 cell-1; do echo "cell remove $cell: $(cellshift cell remove $cell --delete-routes 2>&1 | tail -1)"; done
echo "cell add cell-1: $(cellshift cell add cell-1 --dsn "$CELL_1_DSN" 2>&1 | grep -m1 -iE 'error|cell cell-1')"
echo "cell add cell-2: $(cellshift cell add cell-2 --dsn "$CELL_2_DSN" 2>&1 | grep -m1 -iE 'error|cell cell-2')"
wait_until 20 run_on_router "SELECT FROM proj"
expect_equal "route" cell-2 "$(get_route_cell 1)"
expect_equal "read through the router" 7 "$(run_on_router "SELECT n FROM proj WHERE id = 1" 2>&1)"
expect_equal "write on cell-1" refused "$(run_on_source "INSERT INTO proj(id, org) VALUES (50, 1)" 2>/dev/null && echo accepted || echo refused)"
finish_case
