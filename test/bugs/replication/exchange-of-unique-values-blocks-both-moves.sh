#!/usr/bin/env bash
# The moves of tenants 1 and 2 to cell-2 are ready. One transaction exchanges a unique value of each tenant.
# Expected: the cutover of tenant 1 succeeds within 30 s. CONTROL=1 assigns two unused values.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/ownership.bash"
start_cluster
create_fixture
register_cells
start_ready_move
{ cellshift move start 2 --to cell-2 --cutover manual && cellshift move wait 2 --phase ready --timeout 60s; } >/dev/null 2>&1 || exit
first_path=c second_path=a; is_control && first_path=x second_path=y
run_on_source "UPDATE proj SET path = NULL WHERE id = 1; UPDATE proj SET path = '$second_path' WHERE id = 3; UPDATE proj SET path = '$first_path' WHERE id = 1" || exit
request_lasting_cutover 1 30s >/dev/null 2>&1
for tenant in 1 2; do echo "tenant $tenant waits for: $(get_move_field waiting_for $tenant)$(get_move_field error $tenant)"; done
expect_equal "phase of tenant 1" moved "$(get_move_field phase)"
finish_case
