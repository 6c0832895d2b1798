#!/usr/bin/env bash
# cell-1 is restored in place to a time before tenant 1 left it: METHOD=dump (default) runs `pg_restore --clean` into the
# existing database, and METHOD=rsync synchronizes the data directory with a cold backup (requires rsync). The controllers are stopped meanwhile.
# Expected: the cell refuses the tenant with 40001 until a controller has sealed it.
# CONTROL=1 restores into a new database, or into an empty data directory.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/ownership.bash"
method=${METHOD:-dump}
start_cluster
data_directory=$cluster_directory/cell-1/data
create_fixture
register_cells
has_confirmed_server() { [ "$(run_sql "$CELL_1_DSN" "SELECT count(*) FROM cellshift.confirmed_server")" = 1 ]; }
wait_until 30 has_confirmed_server || exit
if [ "$method" = dump ]; then
  pg_dump -Fc -f "$work_directory/backup" "$CELL_1_DSN" || exit
else
  stop_process cell-1 INT
  rsync -a "$data_directory/" "$work_directory/backup/" || exit
  restart_processes
fi
start_ready_move
run_cutover
run_on_router "UPDATE proj SET n = 7 WHERE id = 1" || exit
cellshift move purge 1 --timeout 60s >/dev/null 2>&1 || exit
[ "${KEEP_CONTROLLER:-0}" = 1 ] || kill -STOP "$(get_pid controller-1)"
if [ "$method" = dump ]; then
  if is_control; then run_sql "${CELL_1_DSN/\/app\?//postgres?}" "DROP DATABASE app WITH (FORCE)" "CREATE DATABASE app OWNER app"; fi
  pg_restore --clean --if-exists -d "$CELL_1_DSN" "$work_directory/backup" 2>"$work_directory/restore_errors"
  echo "pg_restore exit status: $? $(head -3 "$work_directory/restore_errors")"
else
  stop_process cell-1 QUIT
  if is_control; then rm -rf "$data_directory"; fi
  rsync -a --checksum --delete "$work_directory/backup/" "$data_directory/"
  timeout 10 cellshift local start --dir "$cluster_directory" >/dev/null 2>&1
fi
wait_until 30 run_on_source "SELECT 1" && is_restored=true || is_restored=false
guarded_read=$(run_on_source "BEGIN; SELECT cellshift.check_owner('1'); SELECT 'n = ' || n FROM proj WHERE id = 1; COMMIT" 2>/dev/null | xargs)
write_result=$(run_on_source "BEGIN; SELECT cellshift.check_owner('1'); INSERT INTO proj(id, org) VALUES (50, 1); COMMIT" >/dev/null 2>&1 && echo accepted || echo refused)
kill -CONT "$(get_pid controller-1)"
$is_restored || exit
expect_equal "guarded read on the restored cell (the owner has n = 7)" "" "$guarded_read"
expect_equal "write on the restored cell" refused "$write_result"
expect_equal "write on the owner" 8 "$(run_on_target "UPDATE proj SET n = n + 1 WHERE id = 1 RETURNING n" 2>&1)"
finish_case
