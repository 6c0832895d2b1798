#!/usr/bin/env bash
# A dump of cell-1 from before the move of tenant 1 is restored into the same database with `pg_restore --clean`. The controller runs throughout.
# Expected (docs/recovery.md, "A restored cell"): the cell refuses all tenants with 40001 until a controller has sealed tenant 1,
# so a direct transaction that calls check_owner neither reads nor writes the old rows.
# CONTROL=1 restores the dump into a new database of the same server.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/operator_functions.bash"
start_cluster
create_fixture
register_cells
sleep 1
pg_dump -Fc "$CELL_1_DSN" >"$work_directory/cell-1.dump" || exit
cellshift move start 1 --to cell-2 --wait --timeout 90s >/dev/null 2>&1 && cellshift move purge 1 --timeout 90s >/dev/null 2>&1 || exit
run_on_router "UPDATE proj SET n = 100 WHERE id = 1" || exit

admin_dsn=$CELL_1_DSN application_dsn=$CELL_1_APP_DSN
if [ -n "${CONTROL:-}" ]; then
  run_sql "$CELL_1_DSN" "CREATE DATABASE restored OWNER app" || exit
  admin_dsn=${admin_dsn/\/app\?//restored?} application_dsn=${application_dsn/\/app\?//restored?}
fi
# The controller reconciles a cell every 5 s, so one restore can end just before a reconciliation.
for _ in 1 2 3; do
  pg_restore --clean --if-exists --single-transaction -d "$admin_dsn" "$work_directory/cell-1.dump" 2>/dev/null || continue
  is_restored=true
  for _ in $(seq 20); do
    run_sql "$application_dsn" "BEGIN; SELECT FROM cellshift.check_owner('1'); UPDATE proj SET n = n + 1 WHERE id = 1 RETURNING n; COMMIT" 2>/dev/null
  done | grep . >>"$work_directory/acknowledged"
done
${is_restored:-false} || exit
echo "n on the owner: $(run_on_router "SELECT n FROM proj WHERE id = 1"); first n returned by the restored cell: $(head -1 "$work_directory/acknowledged")"
expect_equal "guarded writes acknowledged by the restored cell" 0 "$(wc -l <"$work_directory/acknowledged")"
finish_case
