#!/bin/bash
# While a slow purge deletes the old copy, `cellshift migrate` creates a table and fills it for each organization, in one transaction.
# Expected: after the purge the old cell has no row of the tenant, and the next backfill of that table succeeds. CONTROL=1 migrates before the purge.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/migrations.bash"
start_cluster
create_fixture
run_on_source "INSERT INTO note SELECT n, 1 FROM generate_series(1, 400000) n; ANALYZE note" || exit
register_cells
start_ready_move
run_cutover
wait_until_audit_passed

# The sleep stands for the rest of a long migration.
create_table() { run_migration "CREATE TABLE quota(org int PRIMARY KEY, seats int); INSERT INTO quota SELECT id, 5 FROM org; SELECT pg_sleep($1)" >/dev/null || exit; }
if [ "${CONTROL:-0}" = 1 ]; then create_table 0; fi
cellshift move purge 1 --timeout 120s >/dev/null &
until [ "$(run_sql "$CELL_1_DSN" "SELECT count(*) < 400000 FROM note")" = t ]; do sleep 0.02; done
if [ "${CONTROL:-0}" != 1 ]; then create_table 15; fi
wait $! || exit

cellshift move status 1
expect_equal "rows of the tenant on the old cell" 0 "$(run_on_source "SELECT count(*) FROM quota WHERE org = 1")"
cellshift move purge 1 --timeout 20s >/dev/null
run_migration "UPDATE quota SET seats = 10" || record_failure "the next backfill has failed"
finish_case
