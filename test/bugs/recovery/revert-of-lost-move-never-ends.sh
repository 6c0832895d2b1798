#!/usr/bin/env bash
# After the move, the target is restored from a file copy of a time before it. The source still has the complete old copy.
# Expected: `move revert` serves the tenant again within 60 s, or fails before its timeout. Control: the target only restarts.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
start_cluster
create_fixture
register_cells
data_directory=$cluster_directory/cell-2/data
stop_node cell-2 INT
cp -a "$data_directory" "$work_directory/backup" || exit
restart_processes
start_ready_move
run_cutover
stop_node cell-2 INT
is_control || { rm -rf "$data_directory" && mv "$work_directory/backup" "$data_directory"; } || exit
restart_processes
sleep 8
echo "next commands: $(get_move_field next_commands)"
start_time=$SECONDS
cellshift move revert 1 --timeout 60s 2>&1 | tail -1
((SECONDS - start_time < 60)) || record_failure "the revert does not end: it waits in phase $(get_move_field phase) for: $(get_move_field waiting_for)"
echo "read of tenant 1: $(try_sql "$(get_router_dsn 1)" "SELECT count(*) FROM proj WHERE org = 1")"
finish_case
