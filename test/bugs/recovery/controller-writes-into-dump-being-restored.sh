#!/usr/bin/env bash
# The database of cell-1 is dropped and restored from a dump at the same address (`pg_restore --create`), while the controller runs.
# Tenant 1 has left since the dump. The three sections of the restore are some seconds apart, as in a large database.
# Expected: pg_restore succeeds, tenant 1 stays served by cell-2, and tenant 2 can be moved afterwards.
# CONTROL=1 stops the controller during the restore.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/operator_functions.bash"
start_cluster
create_fixture
register_cells
sleep 1
pg_dump -Fc "$CELL_1_DSN" >"$work_directory/cell-1.dump" || exit
cellshift move start 1 --to cell-2 --wait --timeout 90s >/dev/null && cellshift move purge 1 --timeout 90s >/dev/null || exit

start_writer "UPDATE proj SET n = n + 1 WHERE id = 1"
[ -z "${CONTROL:-}" ] || kill_process controller-1
server_dsn=${CELL_1_DSN/\/app\?//postgres?}
run_sql "$server_dsn" "DROP DATABASE app WITH (FORCE)" || exit
{
  pg_restore --create --section pre-data -d "$server_dsn" "$work_directory/cell-1.dump"; sleep 12
  echo "rows of tenant 2 through the router before the data is loaded: $(timeout 8 psql -XAt "$(get_router_dsn 2)" -c "SELECT count(*) FROM proj WHERE org = 2" 2>&1 | head -1)"
  pg_restore --section data -d "$CELL_1_DSN" "$work_directory/cell-1.dump"; sleep 6
  pg_restore --section post-data -d "$CELL_1_DSN" "$work_directory/cell-1.dump"
} 2>"$work_directory/restore_errors"
restart_processes
sleep 8
stop_writer
grep -o 'COPY failed.*\|could not create unique.*' "$work_directory/restore_errors" | cut -c1-200
expect_equal "errors of pg_restore" 0 "$(grep -c '^pg_restore: error' "$work_directory/restore_errors")"
expect_equal "rows of tenant 2 through the router" 1 "$(timeout 10 psql -XAt "$(get_router_dsn 2)" -c "SELECT count(*) FROM proj WHERE org = 2" 2>&1)"
expect_equal "rows of cellshift.ownership" 2 "$(run_sql "$CELL_1_DSN" "SELECT count(*) FROM cellshift.ownership")"
cellshift cell list | cut -c1-250
cellshift move start 2 --to cell-2 --wait --timeout 40s 2>&1 | tail -1 | cut -c1-250
expect_equal "route of tenant 2 after its move" cell-2 "$(get_route_cell 2)"
finish_case
