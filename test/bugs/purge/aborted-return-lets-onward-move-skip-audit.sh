#!/usr/bin/env bash
# A move back to the previous owner is aborted while the copy audit is running, and the tenant then moves to a third cell.
# That move must wait for the audit, so that the purge succeeds without a waiver. CONTROL=1 omits the aborted move.
. "$(dirname "$0")/../lib.sh"
start_cluster --cells 3
create_fixture
pg_dump --schema-only "$CELL_1_APP_DSN" | run_sql "$CELL_3_APP_DSN" >/dev/null || exit
register_cells
cellshift cell add cell-3 --dsn "$CELL_3_DSN" >/dev/null || exit
start_ready_move
# A reader of the old copy delays reverse replication, and so the audit.
run_on_source BEGIN "SELECT cellshift.check_owner('1')" \
  "\\! touch $work_directory/started; until [ -e $work_directory/stop ]; do sleep 0.1; done" ROLLBACK >/dev/null &
reader_pid=$!
for _ in {1..300}; do [ -e "$work_directory/started" ] && break; sleep 0.1; done
run_cutover
if [ "${CONTROL:-}" != 1 ]; then
  { cellshift move start 1 --to cell-1 --cutover manual && cellshift move abort 1 --timeout 40s; } >/dev/null || exit
fi
touch "$work_directory/stop"; wait "$reader_pid"
cellshift move start 1 --to cell-3 --wait --timeout 60s >/dev/null || exit
cellshift move purge 1 --timeout 40s >/dev/null
expect_equal "exit status of the purge" 0 $?
finish_case
