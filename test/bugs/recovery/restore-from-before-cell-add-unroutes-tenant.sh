#!/usr/bin/env bash
# Tenant 1 has moved to cell-2, and its old copy is purged. cell-1 is then restored from a backup that precedes `cell add`.
# Expected: the controllers seal the departed tenant on cell-1, and cell-2 keeps serving it.
# CONTROL=1 takes the backup after `cell add`.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/ownership.bash"
back_up_source() { stop_process cell-1 INT; cp -a "$cluster_directory/cell-1/data" "$work_directory/backup" || exit; restart_processes; }
start_cluster
create_fixture
is_control || back_up_source
register_cells
if is_control; then back_up_source; fi
start_ready_move
run_cutover
run_on_router "UPDATE proj SET n = 7 WHERE id = 1" || exit
cellshift move purge 1 --timeout 60s >/dev/null 2>&1 || exit
stop_process cell-1 QUIT
rm -rf "$cluster_directory/cell-1/data" && cp -a "$work_directory/backup" "$cluster_directory/cell-1/data" || exit
restart_processes
sleep 30
expect_equal "route" cell-2 "$(get_route_cell 1)"
expect_equal "read through the router" 7 "$(run_on_router "SELECT n FROM proj WHERE id = 1" 2>&1)"
finish_case
