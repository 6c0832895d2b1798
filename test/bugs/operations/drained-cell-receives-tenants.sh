#!/usr/bin/env bash
# `cell drain cell-2 --wait` succeeds while a move of tenant 2 to cell-2 is queued. Later, tenant 1 is reverted to the drained cell.
# Expected: the cell gets no new tenant until `cell drain --cancel`.
# CONTROL=1 uses `move start` after the drain for both tenants.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/ownership.bash"
start_cluster --cells 3
create_fixture
run_on_source "INSERT INTO org VALUES (3)" || exit
register_cells
add_third_cell
for cell in cell-2 cell-1; do cellshift move start 1 --to $cell --wait >/dev/null 2>&1 || exit; done
cellshift settings set --max-moves 1 >/dev/null || exit
cellshift move start 3 --to cell-3 --cutover manual >/dev/null && cellshift move wait 3 --phase ready --timeout 60s >/dev/null 2>&1 || exit
is_control || cellshift move start 2 --to cell-2 >/dev/null || exit
cellshift cell drain cell-2 --wait >/dev/null 2>&1 || finish_case
cellshift move cutover 3 --timeout 60s >/dev/null 2>&1 || exit
if is_control; then
  for tenant in 1 2; do cellshift move start $tenant --to cell-2 --wait 2>&1 | tail -1; done
else
  cellshift move wait 2 --timeout 30s >/dev/null 2>&1
  cellshift move revert 1 --timeout 30s >/dev/null 2>&1
fi
expect_equal "cell of the tenant whose move was queued" cell-1 "$(get_route_cell 2)"
expect_equal "cell of the reverted tenant" cell-1 "$(get_route_cell 1)"
finish_case
