#!/bin/bash
# The `local` table outbox of cell-2 has 100 rows that name tenant 1. While the tenant's move to cell-2 is ready, a migration moves the rows of outbox to the tenant table archive.
# Expected: the migration is refused, or the 100 rows, which the source never had, survive an abort. CONTROL=1 aborts before the migration.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
. "$(dirname "$0")/../support/migrations.bash"
has_phase() { [ "$(get_move_field phase)" = "$1" ]; }
abort_move() {
  cellshift move abort 1 --timeout 3s >/dev/null 2>&1
  wait_until 60 has_phase aborting || exit
  restart_processes
  wait_until 60 has_phase aborted || exit
}
start_cluster
create_fixture
run_on_cells "CREATE TABLE outbox(id uuid PRIMARY KEY DEFAULT gen_random_uuid(), org int NOT NULL, payload text); CREATE TABLE archive(LIKE outbox INCLUDING ALL)"
register_cells 'public.outbox: local'
run_on_target "INSERT INTO outbox(org, payload) SELECT 1, 'invoice ' || n FROM generate_series(1, 100) n" || exit
start_ready_move
# A running mover could repair the copy between the migration and the abort, which preserves the rows.
stop_node mover-1 KILL

if [ "${CONTROL:-0}" = 1 ]; then abort_move; fi
run_migration "INSERT INTO archive TABLE outbox; DELETE FROM outbox" || cellshift migrate --end || exit
[ "${CONTROL:-0}" = 1 ] || abort_move
count_sql="SELECT (SELECT count(*) FROM outbox) + (SELECT count(*) FROM archive)"
source_count=$(run_on_source "$count_sql") && target_count=$(run_on_target "$count_sql") &&
  preserved_count=$(run_sql "$CELL_2_DSN" "SELECT count(*) FROM cellshift.copy_audit_difference") || exit
expect_equal "rows on both cells, and preserved rows" 100 "$((source_count + target_count + preserved_count))"
is_control || expect_match "status" 'preserved +100 keys' "$(cellshift move status 1)"
finish_case
