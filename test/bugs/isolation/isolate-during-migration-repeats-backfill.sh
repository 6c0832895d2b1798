#!/usr/bin/env bash
# A move creates an isolated cell while `cellshift migrate` runs a data migration on the first cell. Each tenant's rows
# must be migrated exactly once, also after the next deployment's run. CONTROL=1 starts the move after the first run.
. "$(dirname "$0")/../lib.sh"
start_cluster
create_fixture
run_on_cells "CREATE TABLE schema_migrations(version int PRIMARY KEY)"
run_on_target "INSERT INTO org VALUES (3); INSERT INTO proj(id, org) VALUES (1, 3)" || exit
register_cells 'public.schema_migrations: local'
run_on_router "UPDATE proj SET n = 5 WHERE id = 1" || exit
cat >"$work_directory/migrator" <<END
touch "$work_directory/started"
until [ -e "$work_directory/continue" ] || [ -e "$work_directory/stop" ]; do sleep 0.1; done
psql -Xq "${CELL_1_APP_DSN%@*}@\${PGHOST:?}:\${PGPORT:?}/\${PGDATABASE:?}" -c "
  WITH pending AS (INSERT INTO schema_migrations VALUES (1) ON CONFLICT DO NOTHING RETURNING version) UPDATE proj SET n = n * 100 FROM pending"
END
run_migrator() { cellshift migrate -- bash "$work_directory/migrator"; }
run_migrator &
migration_pid=$!
for _ in {1..600}; do [ -e "$work_directory/started" ] && break; sleep 0.1; done
if [ "${CONTROL:-}" != 1 ]; then
  start_move --on-collision isolate
  # A controller may also defer the new cell until the migration has ended.
  for _ in {1..40}; do [ "$(get_move_field target)" = cell-2-tenant-1 ] && break; sleep 0.5; done
fi
touch "$work_directory/continue"
wait "$migration_pid" || exit
[ "${CONTROL:-}" = 1 ] && start_move --on-collision isolate
require_phase ready
run_cutover
expect_equal "value after the cutover" 500 "$(run_on_router "SELECT n FROM proj WHERE id = 1")"
run_migrator || exit
expect_equal "value after the next run of the migrator" 500 "$(run_on_router "SELECT n FROM proj WHERE id = 1")"
finish_case
