#!/bin/bash
# A superuser drops the event triggers of the old cell after the move. A migration then renames the tenant column of proj and adds
# an empty one with the old name. An update of tenant 1 on the old cell follows in the same transaction, so that no reconciliation can run between them.
# Expected: the migration or the update is refused, or the owner has the value. CONTROL=1 keeps the event triggers.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/migrations.bash"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
start_cluster
create_fixture
use_prepared_role
register_cells
create_event_triggers; apply_tenancy "$work_directory/tenancy.yaml" >/dev/null
start_ready_move
run_cutover
wait_until_audit_passed
if ! is_control; then
  for event_name in ddl_command_end sql_drop table_rewrite view_refresh; do run_sql "${superuser_dsns[0]}" "DROP EVENT TRIGGER cellshift_$event_name" || exit; done
  apply_tenancy "$work_directory/tenancy.yaml"
fi
migration="ALTER TABLE proj RENAME org TO org_old; ALTER TABLE proj ADD org bigint"
run_on_source "$migration; UPDATE proj SET n = 5 WHERE id = 1" || finish_case
run_on_target "$migration" # The owner refuses it while the move is open.
expect_equal "value on the owner after the acknowledged update" 5 "$(run_on_router "SELECT n FROM proj WHERE id = 1")"
finish_case
