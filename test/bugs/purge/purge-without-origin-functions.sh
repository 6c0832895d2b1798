#!/usr/bin/env bash
# Cellshift's role lacks the origin functions, and the source has a slot that the tenancy file lists. Its consumer could not skip the purge.
# Expected: the move is refused until the consumer is declared to keep one copy per cell. CONTROL=1 grants the functions.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
. "$(dirname "$0")/../support/migrations.bash"
start_cluster
create_fixture
run_sql "$CELL_1_DSN" "SELECT FROM pg_create_logical_replication_slot('warehouse', 'test_decoding')" || exit
use_prepared_role
for dsn in "${superuser_dsns[@]}"; do
  is_control || run_sql "$dsn" "REVOKE EXECUTE ON FUNCTION pg_replication_origin_create, pg_replication_origin_drop, pg_replication_origin_oid,
    pg_replication_origin_session_setup FROM cellshift_operator" || exit
done
register_cells
create_event_triggers
if ! is_control; then
  expect_match "plan" 'slot warehouse on cell cell-1 receives the deletion of a tenant.s copy without a replication origin' "$(cellshift move plan 1 --to cell-2 2>&1 | tr -s ' \n' ' ')"
  expect_match "declaration" 'warehouse: per cell' "$(cellshift move plan 1 --to cell-2 --declarations 2>&1)"
  echo "allowed_logical_slots: ['warehouse: per cell']" >>"$work_directory/tenancy.yaml"
  apply_tenancy "$work_directory/tenancy.yaml" >/dev/null || exit
fi
start_ready_move
run_cutover
cellshift move purge 1 --timeout 120s >/dev/null
expect_equal "exit status of the purge" 0 $?
finish_case
