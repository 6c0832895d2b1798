#!/usr/bin/env bash
# Tenant 1 moves to cell-2 and back. A third move is rolled back by a crash of its target, and aborted. cell-1 is then
# restored from a file copy that precedes the first move.
# Expected: cell-1 has lost a committed move, so it refuses the tenant.
# CONTROL=1 crashes the target at the start of the attempt, so that there is no rollback.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/ownership.bash"
has_attempt_ended() { [ "$(get_move_field phase)" != cutover ]; }
start_cluster
data_directory=$cluster_directory/cell-1/data
create_fixture
statement='cellshift.activate('
if is_control; then statement='cellshift.begin_attempt('; fi
start_proxy "$CELL_2_DSN" "$statement" "kill -QUIT $(get_pid cell-2); sleep 1"
CELL_2_DSN=$proxy_dsn
register_cells
sleep 2
stop_process cell-1 INT
cp -a "$data_directory" "$work_directory/backup" || exit
restart_processes
start_ready_move
run_cutover
run_on_router "UPDATE proj SET n = 7 WHERE id = 1" && cellshift move revert 1 --timeout 60s >/dev/null 2>&1 || exit
start_ready_move
touch "$work_directory/armed"
request_lasting_cutover 1 1s >/dev/null 2>&1
wait_until 60 test -e "$work_directory/triggered" && wait_until 30 is_stopped cell-2 && cellshift move pause 1 >/dev/null || exit
restart_processes
wait_until 30 has_attempt_ended && cellshift move abort 1 --timeout 60s >/dev/null 2>&1 || exit
stop_process cell-1 QUIT
rm -rf "$data_directory" && cp -a "$work_directory/backup" "$data_directory" || exit
restart_processes
sleep 15
expect_equal "guarded read on the restored cell (n = 7 was acknowledged)" "" \
  "$(run_on_source "BEGIN; SELECT cellshift.check_owner('1'); SELECT 'n = ' || n FROM proj WHERE id = 1; COMMIT" 2>/dev/null | xargs)"
expect_equal "write on the restored cell" refused "$(run_on_source "INSERT INTO proj(id, org) VALUES (50, 1)" 2>/dev/null && echo accepted || echo refused)"
finish_case
