#!/usr/bin/env bash
# cell-1 is lost between the commit and the activation of a revert, and is restored from a file copy that precedes the first move.
# Expected: cell-1 refuses the tenant, and cell-2, which has every acknowledged write, serves it after `move abort`.
# CONTROL=1 loses cell-1 at the start of the attempt instead.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/ownership.bash"
start_cluster
data_directory=$cluster_directory/cell-1/data
create_fixture
statement='cellshift.activate('
if is_control; then statement='cellshift.begin_attempt('; fi
start_proxy "$CELL_1_DSN" "$statement" "kill -QUIT \$(head -1 '$cluster_directory/cell-1.pid'); sleep 1"
CELL_1_DSN=$proxy_dsn
register_cells
sleep 2
stop_process cell-1 INT
cp -a "$data_directory" "$work_directory/backup" || exit
restart_processes
start_ready_move
run_cutover
run_on_router "UPDATE proj SET n = 7 WHERE id = 1" || exit
touch "$work_directory/armed"
cellshift move revert 1 --timeout 1s >/dev/null 2>&1
wait_until 60 test -e "$work_directory/triggered" && wait_until 30 is_stopped cell-1 || exit
cellshift move pause 1 >/dev/null 2>&1
rm -rf "$data_directory" && cp -a "$work_directory/backup" "$data_directory" || exit
restart_processes
sleep 15
expect_equal "guarded read on the restored cell (cell-2 has n = 7)" "" \
  "$(run_on_source "BEGIN; SELECT cellshift.check_owner('1'); SELECT 'n = ' || n FROM proj WHERE id = 1; COMMIT" 2>/dev/null | xargs)"
expect_equal "write on the restored cell" refused "$(run_on_source "INSERT INTO proj(id, org) VALUES (50, 1)" 2>/dev/null && echo accepted || echo refused)"
echo "move status: $(get_move_field phase): $(get_move_field waiting_for | cut -c1-160)"
echo "move abort: $(cellshift move abort 1 --timeout 30s 2>&1 | tail -1 | cut -c1-220)"
wait_until 15 run_on_router "SELECT FROM proj"
expect_equal "route" cell-2 "$(get_route_cell 1)"
expect_equal "read through the router" 7 "$(run_on_router "SELECT n FROM proj WHERE id = 1" 2>&1 | head -1)"
finish_case
