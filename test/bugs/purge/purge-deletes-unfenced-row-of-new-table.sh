#!/bin/bash
# The old cell loses its event triggers after a move, as if an earlier release had waived them. After the copy audit, one transaction gives the old cell a new table and a row of tenant 1 in it, which no fence can refuse.
# Expected: the purge preserves that row, which exists nowhere else. AWAIT_FENCE=1 purges only when a controller has fenced the table.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/migrations.bash"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
start_cluster
create_fixture
use_prepared_role
register_cells
create_event_triggers
apply_tenancy "$work_directory/tenancy.yaml" >/dev/null || exit
start_ready_move
run_cutover
wait_until_audit_passed
run_sql "${superuser_dsns[0]}" "DROP EVENT TRIGGER cellshift_ddl_command_end" || exit
migration="CREATE TABLE comment(id bigint PRIMARY KEY, org int NOT NULL)"
run_on_source "$migration; INSERT INTO comment VALUES (1, 1)" || exit
if [ "${AWAIT_FENCE:-0}" = 1 ]; then
  wait_until 60 has_result "$CELL_1_DSN" "SELECT count(*) FROM cellshift.fenced_table WHERE relation = 'comment'::regclass" 1 || exit
fi
cellshift move purge 1 --timeout 90s >/dev/null || exit
expect_equal "preserved rows" '{"(1,1)"}' "$(run_sql "$CELL_1_DSN" "SELECT old_rows FROM cellshift.copy_audit_difference")"
finish_case
