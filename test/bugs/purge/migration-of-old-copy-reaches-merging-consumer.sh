#!/usr/bin/env bash
# Tenant 1 has moved, and `cellshift migrate` backfills a column on both cells. A consumer that merges the cells skips replication origins.
# Expected: it gets no row of the old copy, which can be outdated. CONTROL=1 purges that copy first.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
. "$(dirname "$0")/../support/migrations.bash"
start_cluster
create_fixture
register_cells
start_ready_move
run_cutover
wait_until_audit_passed
if is_control; then cellshift move purge 1 >/dev/null || exit; fi
run_sql "$CELL_1_DSN" "SELECT FROM pg_create_logical_replication_slot('warehouse', 'test_decoding')" || exit
DATABASE_URL=$CELL_1_APP_DSN cellshift migrate -- bash -ec 'psql -Xq "$DATABASE_URL" -c "UPDATE proj SET n = 77"' >/dev/null || exit
expect_equal "changes of the old copy without an origin" 0 "$(run_sql "$CELL_1_DSN" "SELECT count(*) FROM pg_logical_slot_get_changes('warehouse', NULL, NULL, 'only-local', 'on')
  WHERE data LIKE 'table public.proj: UPDATE:% org[integer]:1 %'")"
finish_case
