#!/usr/bin/env bash
# Tenants 1 and 2 are both being copied to cell-2, and the move of tenant 2 is paused. A project passes from tenant 2 to tenant 1, and that move resumes 5 s later.
# Expected: the move of tenant 1 reaches moved. Control: no transfer.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
start_cluster
create_fixture
register_cells
start_ready_move
{ cellshift move start 2 --to cell-2 --cutover manual && cellshift move wait 2 --phase ready --timeout 60s && cellshift move pause 2; } >/dev/null 2>&1 || exit
sleep 2
is_control || run_on_router "UPDATE proj SET org = 1 WHERE id = 3" || exit
sleep 5
cellshift move resume 2 >/dev/null || exit
request_cutover
require_phase moved
finish_case
