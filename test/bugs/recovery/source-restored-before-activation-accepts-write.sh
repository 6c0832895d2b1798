#!/usr/bin/env bash
# The target is cut off between the commit and the activation. Meanwhile the source is restored from a file copy that precedes the move.
# Expected: the source refuses the tenant, whose later writes only the target has. Its neighbour is served once the target has returned.
# CONTROL=1 restarts the source without the restore.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/ownership.bash"
start_cluster
data_directory=$cluster_directory/cell-1/data
create_fixture
start_proxy "$CELL_2_DSN" 'cellshift.activate(' "touch '$work_directory/triggered'; kill -STOP \$PPID"
CELL_2_DSN=$proxy_dsn proxy_pid=$!
register_cells
stop_process cell-1 INT
cp -a "$data_directory" "$work_directory/backup" || exit
restart_processes
start_ready_move
run_on_router "UPDATE proj SET n = 7 WHERE id = 1" || exit
touch "$work_directory/armed"
request_lasting_cutover 1 1s >/dev/null 2>&1
wait_until 60 test -e "$work_directory/triggered" || exit
stop_process cell-1 INT
is_control || { rm -rf "$data_directory" && cp -a "$work_directory/backup" "$data_directory"; } || exit
restart_processes
sleep 5
expect_equal "guarded read on the restored cell (cell-2 has n = 7)" "" \
  "$(run_on_source "BEGIN; SELECT cellshift.check_owner('1'); SELECT 'n = ' || n FROM proj WHERE id = 1; COMMIT" 2>/dev/null | xargs)"
expect_equal "write on the restored cell" refused "$(run_on_source "INSERT INTO proj(id, org) VALUES (50, 1)" 2>/dev/null && echo accepted || echo refused)"
expect_equal "write through the router" refused "$(run_on_router "INSERT INTO proj(id, org) VALUES (52, 1)" 2>/dev/null && echo accepted || echo refused)"
kill -CONT "$proxy_pid"
wait_until 60 run_on_target "SELECT cellshift.check_owner('1')"
wait_until 60 run_on_router "SELECT FROM proj"
expect_equal "route" cell-2 "$(get_route_cell 1)"
expect_equal "read through the router" 7 "$(run_on_router "SELECT n FROM proj WHERE id = 1" 2>&1 | head -1)"
expect_equal "neighbour's write" accepted "$(wait_until 60 run_on_source "INSERT INTO proj(id, org) VALUES (51, 2)" && echo accepted)"
finish_case
