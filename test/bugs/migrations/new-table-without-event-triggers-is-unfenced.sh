#!/bin/bash
# A superuser drops the event triggers of the old cell after the move. That cell then gets a new table and a row of tenant 1 in it.
# One transaction does both, so that no reconciliation can run between them.
# Expected: the insert is refused, or the owner has the row. CONTROL=1 keeps the event triggers.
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
migration="CREATE TABLE comment(id bigint PRIMARY KEY, org int NOT NULL)"
run_on_target "$migration" || exit
run_on_source "$migration; INSERT INTO comment VALUES (1, 1)" || finish_case
expect_equal "acknowledged comments on the owner" 1 "$(run_on_router "SELECT count(*) FROM comment")"
finish_case
