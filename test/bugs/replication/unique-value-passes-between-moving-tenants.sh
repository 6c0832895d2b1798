#!/usr/bin/env bash
# While the move of tenant 1 is paused, it gives up a unique value, and tenant 2 takes it. Tenant 2 then moves to the same cell.
# Expected: that move waits for the outdated row of tenant 1, and both finish.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/ownership.bash"
start_cluster
create_fixture
register_cells
start_ready_move
cellshift move pause 1 >/dev/null && sleep 2 || exit
run_on_source "UPDATE proj SET path = 'z' WHERE id = 1" "UPDATE proj SET path = 'a' WHERE id = 3" || exit
cellshift move start 2 --to cell-2 >/dev/null || exit
is_waiting() { get_move_field waiting_for 2 | grep -q 'has passed to this tenant'; }
wait_until 60 is_waiting || record_failure "the move of tenant 2 does not wait: $(get_move_field phase 2) $(get_move_field error 2)"
cellshift move resume 1 >/dev/null || exit
run_cutover
cellshift move wait 2 --timeout 60s >/dev/null 2>&1
expect_equal "phase of tenant 2" moved "$(get_move_field phase 2)"
expect_equal "paths on the target" z,b,a "$(run_sql "$CELL_2_DSN" "SELECT string_agg(path, ',' ORDER BY id) FROM proj")"
finish_case
