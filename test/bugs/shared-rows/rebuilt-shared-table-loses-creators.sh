#!/usr/bin/env bash
# Tenant 1 creates a shared and an immutable row through a router. `cellshift migrate` replaces each table with a copy
# that has the same name, key and rows. The tenant then moves.
# Expected: it reads and references both rows on the target. CONTROL=1 runs a migration that replaces no table.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/global_fixture.bash"
start_cluster
create_fixture
run_on_cells "CREATE TABLE tag(id int PRIMARY KEY); CREATE TABLE blob(id int PRIMARY KEY);
  ALTER TABLE proj ADD tag int REFERENCES tag, ADD blob int REFERENCES blob"
register_cells 'public.tag: shared' 'public.blob: {kind: shared, immutable: true}'
wait_until 20 run_on_router "INSERT INTO tag VALUES (1); INSERT INTO blob VALUES (1)" 2>/dev/null || exit
migration_sql=SELECT
for table in tag blob; do
  [ "${CONTROL:-}" = 1 ] || migration_sql+="; CREATE TABLE new_$table (LIKE $table INCLUDING ALL); INSERT INTO new_$table TABLE $table;
    DROP TABLE $table CASCADE; ALTER TABLE new_$table RENAME TO $table; ALTER TABLE proj ADD FOREIGN KEY ($table) REFERENCES $table"
done
run_migration psql -Xq -v ON_ERROR_STOP=1 -c "$migration_sql" >/dev/null 2>&1 || exit
start_ready_move
run_cutover
for table in tag blob; do
  expect_equal "rows of $table after the cutover" 1 "$(run_on_router "SELECT count(*) FROM $table")"
  expect_equal "error of a reference to $table" "" "$(run_on_router "UPDATE proj SET $table = 1 WHERE id = 1" 2>&1 | head -1)"
done
finish_case
