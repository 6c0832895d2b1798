#!/usr/bin/env bash
# Tenant 1 has moved from cell-1 to cell-2, and its copy audit has passed. cell-1 then stops, and the operator moves the tenant on to cell-3.
# Expected: the move between the two running cells finishes.
# CONTROL=1 keeps cell-1 running.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/ownership.bash"
start_cluster --cells 3
create_fixture
register_cells
add_third_cell
start_ready_move
run_cutover
cellshift move audit 1 --timeout 60s >/dev/null 2>&1 || exit
is_control || stop_process cell-1 QUIT
cellshift move start 1 --to cell-3 >/dev/null || exit
require_phase moved 90s
finish_case
