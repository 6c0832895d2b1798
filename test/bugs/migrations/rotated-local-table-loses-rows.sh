#!/bin/bash
# The table outbox is `local`, and has a column that is also one of default_columns. Tenant 1 has moved without reverse replication, and its 100
# outbox rows have stayed on the source. A migration rotates the table: it renames it to outbox_2026, and creates a new outbox.
# Expected: the 100 rows, which no move has copied, survive the purge. CONTROL=1 only renames the table.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/migrations.bash"
start_cluster
create_fixture
run_on_cells "CREATE TABLE outbox(id uuid PRIMARY KEY DEFAULT gen_random_uuid(), org int NOT NULL, payload text)"
register_cells 'public.outbox: local'
run_on_router "INSERT INTO outbox(org, payload) SELECT 1, 'invoice ' || n FROM generate_series(1, 100) n" || exit
start_ready_move --no-reverse
run_cutover
wait_until_audit_passed
cellshift move wait 1 --phase moved >/dev/null || exit
sleep 3

replacement="CREATE TABLE outbox(LIKE outbox_2026 INCLUDING ALL)"
[ "${CONTROL:-0}" = 1 ] && replacement=
run_migration "ALTER TABLE outbox RENAME TO outbox_2026; $replacement"
cellshift move purge 1 --timeout 60s >/dev/null
source_count=$(run_on_source "SELECT count(*) FROM outbox_2026") && target_count=$(run_on_target "SELECT count(*) FROM outbox_2026") &&
  preserved_count=$(run_sql "$CELL_1_DSN" "SELECT count(*) FROM cellshift.copy_audit_difference") || exit
expect_equal "rows of outbox_2026 on both cells, and preserved rows" 100 "$((source_count + target_count + preserved_count))"
finish_case
