#!/usr/bin/env bash
# An isolating move is aborted, and its cell is removed. After a data migration the move is started again. The new cell must
# have the target's current schema_migrations, so that the next run does not migrate the tenant twice, or the move must name the remedy. CONTROL=1 omits the first move.
. "$(dirname "$0")/../lib.sh"
start_cluster
create_fixture
run_on_cells "CREATE TABLE schema_migrations(version int PRIMARY KEY)"
run_on_target "INSERT INTO org VALUES (3); INSERT INTO proj(id, org) VALUES (1, 3)" || exit
register_cells 'public.schema_migrations: local'
run_on_router "UPDATE proj SET n = 5 WHERE id = 1" || exit
cat >"$work_directory/migrator" <<END
psql -Xq "${CELL_1_APP_DSN%@*}@\${PGHOST:?}:\${PGPORT:?}/\${PGDATABASE:?}" -c "
  WITH pending AS (INSERT INTO schema_migrations VALUES (1) ON CONFLICT DO NOTHING RETURNING version) UPDATE proj SET n = n * 100 FROM pending"
END
run_migrator() { cellshift migrate -- bash "$work_directory/migrator"; }
if [ "${CONTROL:-}" != 1 ]; then
  start_ready_move --on-collision isolate
  { cellshift move abort 1 --timeout 60s && cellshift cell remove cell-2-tenant-1; } >/dev/null || exit
fi
run_migrator || exit
start_move --on-collision isolate
if [ "${CONTROL:-}" != 1 ] && ! cellshift move wait 1 --phase ready --timeout 60s >/dev/null 2>&1; then
  get_move_field error | grep 'app_tenant_1 .* rename or drop it' && run_sql "$CELL_2_DSN" "DROP DATABASE app_tenant_1 WITH (FORCE)" || exit
  start_move --on-collision isolate
fi
require_phase ready
run_cutover
expect_equal "value after the cutover" 500 "$(run_on_router "SELECT n FROM proj WHERE id = 1")"
run_migrator || exit
expect_equal "value after the next run of the migrator" 500 "$(run_on_router "SELECT n FROM proj WHERE id = 1")"
finish_case
