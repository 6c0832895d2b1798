#!/usr/bin/env bash
# As controller-interrupts-end-of-dump-restore.sh, with a dump from before the upgrade from release 54ffe4b.
# Expected (docs/recovery.md, "The controllers treat a partly restored dump as unreachable"): the restore succeeds.
# CONTROL=1 stops the controller during the restore.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/earlier_release.bash"
use_release 54ffe4b
start_cluster
create_fixture
run_on_cells "CREATE MATERIALIZED VIEW proj_count AS SELECT count(*) FROM proj"
register_cells
pg_dump "$CELL_1_DSN" | sed '/^ALTER PUBLICATION cellshift OWNER/a SELECT pg_sleep(10);' >"$work_directory/dump.sql"
grep -qx 'SELECT pg_sleep(10);' "$work_directory/dump.sql" || exit
for process_name in controller-1 mover-1 router-1; do upgrade_process "$process_name"; done
wait_until 30 has_current_fence "$CELL_1_DSN" || exit

[ -z "${CONTROL:-}" ] || kill_process controller-1
run_sql "${CELL_1_DSN/\/app\?//postgres?}" "DROP DATABASE app WITH (FORCE)" "CREATE DATABASE app OWNER app TEMPLATE template0" || exit
expect_equal "errors of the restore" "" "$(run_sql "$CELL_1_DSN" <"$work_directory/dump.sql" 2>&1 >/dev/null | grep ERROR)"
restart_processes
wait_until 60 has_current_fence "$CELL_1_DSN" || record_failure "the restored cell is not upgraded"
wait_until 30 run_on_router "SELECT FROM proj" || record_failure "tenant 1 is not served after the restore"
expect_equal "materialized view" 3 "$(run_on_router "TABLE proj_count" 2>&1 | head -1)"
finish_case
