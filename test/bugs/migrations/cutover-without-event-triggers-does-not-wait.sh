#!/usr/bin/env bash
# A ready move loses the event triggers of its source, as one that an earlier release has started with a waiver. The cells' role cannot create them.
# Expected: the cutover waits and names the remedy, and then succeeds.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
. "$(dirname "$0")/../support/migrations.bash"
start_cluster
create_fixture
superuser_dsn=$CELL_1_DSN
use_prepared_role
register_cells
create_event_triggers
apply_tenancy "$work_directory/tenancy.yaml" >/dev/null || exit
start_ready_move
run_sql "$superuser_dsn" "DROP EVENT TRIGGER cellshift_ddl_command_end" "UPDATE cellshift.installation SET waives_event_triggers = true" || exit
apply_tenancy "$work_directory/tenancy.yaml" >/dev/null || exit
cellshift move cutover 1 --timeout 120s >/dev/null 2>&1 &
cutover_pid=$!
names_remedy() { get_move_field waiting_for | grep -q 'event triggers of cell cell-1.*create_event_triggers'; }
wait_until 60 names_remedy || record_failure "the move does not wait for the event triggers: $(get_move_field phase)"
run_sql "$superuser_dsn" "SELECT cellshift.create_event_triggers()" >/dev/null 2>&1 || exit
wait $cutover_pid
require_phase moved
finish_case
