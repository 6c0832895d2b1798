#!/usr/bin/env bash
# The target answers, but its activation is delayed. Meanwhile the source is restored from a file copy that precedes the move.
# Expected: the owner has each acknowledged row of tenant 1, from a router that has missed the commit, and from a neighbour's session on one that has not.
# CONTROL=1 restarts the source without the restore.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/ownership.bash"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
. "$(dirname "$0")/../support/restored_cell.bash"
start_cluster
create_fixture
# The proxy delays every message with the pattern while its command runs.
start_proxy "$CELL_2_DSN" 'cellshift.activate(' \
  "cd '$work_directory' && touch triggered && until [ -e released ] || [ -e stop ]; do sleep 0.1; done"
CELL_2_DSN=$proxy_dsn
register_cells
copy_cell_files cell-1
current_dsn=$(get_router_dsn 1) neighbour_dsn=$(get_router_dsn 2)
start_partitionable_router
start_ready_move
partition_router
touch "$work_directory/armed"
request_cutover
wait_until 60 test -e "$work_directory/triggered" || exit
if is_control; then stop_node cell-1 INT; restart_processes; else restore_cell_files cell-1 "$CELL_1_DSN"; fi
sleep 2 # The router then no longer counts its routes as current.
run_sql "$neighbour_dsn" "INSERT INTO proj(id, org) VALUES (51, 1) RETURNING id" >"$work_directory/neighbour" & neighbour_pid=$!
acknowledged_id=$(run_on_router "INSERT INTO proj(id, org) VALUES (50, 1) RETURNING id")
wait $neighbour_pid
touch "$work_directory/released"
cellshift move wait 1 --phase moved --timeout 90s >/dev/null 2>&1 || exit
expect_equal "write of the router that is cut off" "$acknowledged_id" "$(run_sql "$current_dsn" "SELECT id FROM proj WHERE id = 50" 2>&1)"
expect_equal "write of the neighbour's session" "$(cat "$work_directory/neighbour")" "$(run_sql "$current_dsn" "SELECT id FROM proj WHERE id = 51" 2>&1)"
wait_until 60 run_sql "$neighbour_dsn" "UPDATE proj SET n = 1 WHERE id = 3" || record_failure "the neighbour's write after the cutover"
finish_case
