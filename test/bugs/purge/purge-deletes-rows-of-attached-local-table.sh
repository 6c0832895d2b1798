#!/usr/bin/env bash
# The table outbox is `local`, so the 100 rows of tenant 1 have stayed on the source. After the audit, a migration attaches it to a tenants' table.
# Expected: the purge preserves those rows, which no move has copied. CONTROL=1 only renames the table.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/migrations.bash"
start_cluster
create_fixture
run_on_cells "CREATE TABLE event(id bigint, org int NOT NULL, day int, PRIMARY KEY (id, day)) PARTITION BY RANGE (day); CREATE INDEX ON event(org);
  CREATE TABLE event_1 PARTITION OF event FOR VALUES FROM (1) TO (2); CREATE TABLE outbox(LIKE event INCLUDING ALL)"
register_cells 'public.outbox: local'
run_on_source "INSERT INTO outbox SELECT id, 1, 2 FROM generate_series(1, 100) id" || exit
start_ready_move --no-reverse
run_cutover
wait_until_audit_passed

attachment_sql="ALTER TABLE event ATTACH PARTITION event_2 FOR VALUES FROM (2) TO (3)"
if [ "${CONTROL:-0}" = 1 ]; then attachment_sql=; fi
run_migration "ALTER TABLE outbox RENAME TO event_2; $attachment_sql" || exit
cellshift move purge 1 --timeout 90s >/dev/null || exit
row_count=$(run_sql "$CELL_1_DSN" "SELECT (SELECT count(*) FROM event_2) + (SELECT count(*) FROM cellshift.copy_audit_difference)") || exit
expect_equal "remaining and preserved rows" 100 "$row_count"
finish_case
