#!/bin/bash
# The table event is partitioned by its tenant column, which is NULL in 100 rows of the target. While tenant 1 is being copied there,
# a migration gives those rows to tenant 1, which moves them to another partition.
# Expected: the migration is refused, or the 100 rows still exist after the move. CONTROL=1 has a single partition.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/migrations.bash"
start_cluster
create_fixture
run_on_cells "CREATE TABLE event(id bigint NOT NULL, org int) PARTITION BY LIST (org); CREATE TABLE event_other PARTITION OF event DEFAULT"
[ "${CONTROL:-0}" = 1 ] || run_on_cells "CREATE TABLE event_1 PARTITION OF event FOR VALUES IN (1)"
run_on_target "INSERT INTO event SELECT generate_series(1, 100)" || exit
register_cells
start_ready_move
run_migration "UPDATE event SET org = 1 WHERE org IS NULL" || cellshift migrate --end || exit
run_cutover
source_count=$(run_on_source "SELECT count(*) FROM event") && target_count=$(run_on_target "SELECT count(*) FROM event") &&
  preserved_count=$(run_sql "$CELL_2_DSN" "SELECT count(*) FROM cellshift.copy_audit_difference") || exit
expect_equal "rows on both cells, and preserved rows" 100 "$((source_count + target_count + preserved_count))"
finish_case
