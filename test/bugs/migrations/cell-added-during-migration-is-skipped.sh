#!/usr/bin/env bash
# A cell is added while `cellshift migrate` runs. Expected: the run fails and names the cell, and the next run succeeds.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/ownership.bash"
start_cluster --cells 3
create_fixture
register_cells
cellshift migrate -- sh -c 'touch "$0/started"; until [ -e "$0/stop" ]; do sleep 0.1; done' "$work_directory" >"$work_directory/output" 2>&1 &
migration_pid=$!
wait_until 60 test -e "$work_directory/started" || exit
add_third_cell
touch "$work_directory/stop"
wait "$migration_pid" && record_failure "the run has succeeded"
expect_equal "errors that name the cell" 1 "$(grep -c 'cell cell-3 was added' "$work_directory/output")"
cellshift migrate -- true || record_failure "the next run has failed"
finish_case
