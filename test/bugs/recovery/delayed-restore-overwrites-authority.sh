#!/usr/bin/env bash
# `cellshift restore` hangs on a stalled connection to a cell. The operator runs it again in another terminal, where it succeeds, and then moves tenant 1,
# changes a setting and applies a new tenancy file. The stalled connection then continues.
# Expected: the first restore fails, since the authority is no longer empty, and changes nothing. CONTROL=1 terminates the first command.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/operator_functions.bash"
start_cluster; create_fixture; register_cells
cellshift backup "$work_directory/backup" >/dev/null || exit
kill_process controller-1; rm -rf "$cluster_directory/controller-1"; restart_processes

# A lock on a table that the restore reads identifies its session, whose process is then paused.
run_sql "$CELL_1_DSN" "BEGIN" "LOCK cellshift.open_migration" "SELECT pg_sleep(60)" >/dev/null 2>&1 &
get_backend_pid() { run_sql "$CELL_1_DSN" "SELECT pid FROM pg_stat_activity WHERE $1" | grep .; }
wait_until 10 get_backend_pid "wait_event = 'PgSleep'" || exit
cellshift restore "$work_directory/backup" >"$work_directory/first_restore" 2>&1 &
restore_pid=$!
wait_until 20 get_backend_pid "wait_event_type = 'Lock'" || exit
backend_pid=$(get_backend_pid "wait_event_type = 'Lock'"); kill -STOP "$backend_pid"
trap 'kill -CONT "$backend_pid" 2>/dev/null; report_result' EXIT
run_sql "$CELL_1_DSN" "SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE wait_event = 'PgSleep'" >/dev/null
[ -z "${CONTROL:-}" ] || kill -TERM "$restore_pid"

echo "  public.later_table: {column: org}" >>"$work_directory/tenancy.yaml"
{ cellshift restore "$work_directory/backup" && apply_tenancy "$work_directory/tenancy.yaml" && cellshift settings set --max-moves 7 &&
  cellshift move start 1 --to cell-2 --wait --timeout 60s; } >/dev/null || exit
kill -CONT "$backend_pid"
if wait "$restore_pid"; then record_failure "the first restore succeeded: $(head -1 "$work_directory/first_restore")"; fi
expect_equal "route of tenant 1" cell-2 "$(cellshift route get 1 --json | jq -r .cell)"
expect_equal "phase of its move" moved "$(cellshift move status 1 --json | jq -r .phase)"
expect_equal "max-moves" 7 "$(cellshift settings get --json | jq -r .max_moves)"
expect_equal "rules for later_table" 1 "$(cellshift tenancy get | grep -c later_table)"
finish_case
