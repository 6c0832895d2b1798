#!/usr/bin/env bash
# The moves of tenants 1 and 2 to cell-2 are ready. One transaction exchanges a project of each tenant, and both projects have notes.
# A pause makes the move of tenant 1 apply it first. Expected: both cutovers succeed. CONTROL=1 only transfers the project of tenant 1.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/ownership.bash"
start_cluster
create_fixture
run_on_source "INSERT INTO note VALUES (2, 2), (3, 3)" || exit
register_cells
start_ready_move
{ cellshift move start 2 --to cell-2 --cutover manual && cellshift move wait 2 --phase ready --timeout 60s && cellshift move pause 2; } >/dev/null 2>&1 || exit
sleep 2
project_ids="2, 3"; is_control && project_ids=2
run_on_source "UPDATE proj SET org = 3 - org WHERE id IN ($project_ids)" || exit
has_left_copy() { [ "$(run_sql "$CELL_2_DSN" "SELECT count(*) FROM proj WHERE id = 2 AND org = 1")" = 0 ]; }
wait_until 30 has_left_copy
cellshift move resume 2 >/dev/null || exit
for tenant in 2 1; do
  request_lasting_cutover $tenant 40s >/dev/null 2>&1
  echo "tenant $tenant: $(get_move_field waiting_for $tenant)$(get_move_field error $tenant)"
done
expect_equal "phases" "moved moved" "$(get_move_field phase 1) $(get_move_field phase 2)"
finish_case
