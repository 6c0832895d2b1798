#!/usr/bin/env bash
# After the move, the target is restored from a file copy of a time before it. Reverse replication has brought one later write to the source.
# Expected: the remedy that `cell list` and `move revert` print serves the tenant with that write, and it can move again.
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
query="SELECT n FROM proj WHERE id = 1"
run_on_router "UPDATE proj SET n = 7 WHERE id = 1" && wait_until 60 has_result "$CELL_1_DSN" "$query" 7 || exit
stop_node cell-2 INT
rm -rf "$data_directory" && mv "$work_directory/backup" "$data_directory" || exit
restart_processes
has_remedy() { cellshift cell list | grep -q -e 'move revert --accept-lost-writes'; }
wait_until 60 has_remedy || record_failure "cell list names no remedy"
expect_match "error of move revert" 'move revert --accept-lost-writes' "$(cellshift move revert 1 --timeout 10s 2>&1)"
cellshift move revert 1 --accept-lost-writes --timeout 60s || record_failure "the promotion"
wait_until 30 has_result "$(get_router_dsn 1)" "$query" 7
expect_equal "write through the router" 8 "$(try_sql "$(get_router_dsn 1)" "UPDATE proj SET n = n + 1 WHERE id = 1 RETURNING n")"
start_ready_move
run_cutover
expect_equal "read after the next move" 8 "$(try_sql "$(get_router_dsn 1)" "$query")"
finish_case
