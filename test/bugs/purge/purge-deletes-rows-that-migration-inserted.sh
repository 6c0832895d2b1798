#!/bin/bash
# Tenant 1 has moved without reverse replication, and its 100 rows of the `local` table outbox have stayed on the source.
# A migration moves the rows of outbox to the tenant table archive.
# Expected: the migration is refused, or the 100 rows, which no move has copied, survive the purge. CONTROL=1 purges before the migration.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/migrations.bash"
start_cluster
create_fixture
run_on_cells "CREATE TABLE outbox(id uuid PRIMARY KEY DEFAULT gen_random_uuid(), org int NOT NULL, payload text); CREATE TABLE archive(LIKE outbox INCLUDING ALL)"
register_cells 'public.outbox: local'
run_on_router "INSERT INTO outbox(org, payload) SELECT 1, 'invoice ' || n FROM generate_series(1, 100) n" || exit
start_ready_move --no-reverse
run_cutover
wait_until_audit_passed
sleep 3

if [ "${CONTROL:-0}" = 1 ]; then cellshift move purge 1 --timeout 60s >/dev/null || exit; fi
run_migration "INSERT INTO archive TABLE outbox; DELETE FROM outbox" || cellshift migrate --end || exit
[ "${CONTROL:-0}" = 1 ] || cellshift move purge 1 --timeout 60s >/dev/null
count_sql="SELECT (SELECT count(*) FROM outbox) + (SELECT count(*) FROM archive)"
source_count=$(run_on_source "$count_sql") && target_count=$(run_on_target "$count_sql") &&
  preserved_count=$(run_sql "$CELL_1_DSN" "SELECT count(*) FROM cellshift.copy_audit_difference") || exit
expect_equal "rows on both cells, and preserved rows" 100 "$((source_count + target_count + preserved_count))"
finish_case
