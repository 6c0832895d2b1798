#!/usr/bin/env bash
# `cell drain cell-1 --wait` runs while tenant 1 has a paused move out of cell-1, and tenant 3 an unfinished move into it.
# Expected (docs/cli.md): exit status 0 only if every tenant has left, and cell-1 gets no tenant until `cell drain --cancel`.
# CONTROL=1 has no earlier moves, and no revert.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/operator_functions.bash"
start_cluster
create_fixture
run_on_target "INSERT INTO org VALUES (3)" || exit
register_cells
if [ -z "${CONTROL:-}" ]; then
  start_ready_move
  cellshift move pause 1 >/dev/null && cellshift move start 3 --to cell-1 --cutover manual >/dev/null || exit
fi

if timeout 40 cellshift cell drain cell-1 --wait; then
  expect_equal "route of tenant 1 after exit status 0" cell-2 "$(get_route_cell 1)"
fi
if [ -z "${CONTROL:-}" ] && cellshift cell list | grep -q '^cell-1 .*draining'; then
  cellshift move cutover 3 --timeout 20s >/dev/null 2>&1
  expect_equal "route of tenant 3 while cell-1 is draining" cell-2 "$(get_route_cell 3)"
  if [ "$(get_route_cell 2)" = cell-2 ]; then
    cellshift move revert 2 --timeout 20s >/dev/null 2>&1
    echo "route of tenant 2 after move revert: $(get_route_cell 2)"
  fi
fi
finish_case
