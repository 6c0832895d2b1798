#!/usr/bin/env bash
# After the backup, the empty cell-2 is removed, built again at the same address and added under the same name. Tenant 1 moves to it.
# Expected (docs/recovery.md, "Back up and restore"): after `restore` and `cell add` for the newer cell, tenant 1 is served.
# CONTROL=1 adds the same database again.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/operator_functions.bash"
start_cluster
create_fixture
pg_dump --schema-only -f "$work_directory/schema.sql" "$CELL_2_DSN" || exit
register_cells
cellshift backup "$work_directory/backup" >/dev/null && cellshift cell remove cell-2 >/dev/null || exit
if [ -z "${CONTROL:-}" ]; then
  run_sql "${CELL_2_DSN/\/app\?//postgres?}" "DROP DATABASE app WITH (FORCE)" "CREATE DATABASE app OWNER app" || exit
  run_sql "$CELL_2_DSN" <"$work_directory/schema.sql" >/dev/null || exit
fi
cellshift cell add cell-2 --dsn "$CELL_2_DSN" >/dev/null || exit
cellshift move start 1 --to cell-2 --wait --timeout 60s >/dev/null 2>&1 && run_on_router "UPDATE proj SET n = 7 WHERE id = 1" || exit

erase_authority
cellshift restore "$work_directory/backup" 2>&1 || record_failure "restore is refused"
cellshift cell add cell-2 --dsn "$CELL_2_DSN" 2>&1 || record_failure "cell add of the newer cell is refused"
sleep 3 # The router receives the restored routes.
cellshift cell list 2>&1
wait_until 10 run_on_router "SELECT n FROM proj WHERE id = 1"
expect_equal "read of tenant 1" 7 "$(run_on_router "SELECT n FROM proj WHERE id = 1" 2>&1)"
finish_case
