#!/bin/bash
# The cells have no event triggers. After the copy audit, one transaction gives the old cell a new table and a row of tenant 1 in it, which no fence can refuse.
# Expected: the purge preserves that row, which exists nowhere else. AWAIT_FENCE=1 purges only when a controller has fenced the table.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/common.bash"
. "$(dirname "$0")/../documented/helpers.bash"
start_cluster
create_fixture
use_prepared_role
register_cells
waive_event_triggers
start_ready_move
run_cutover
wait_until_audit_passed
migration="CREATE TABLE comment(id bigint PRIMARY KEY, org int NOT NULL)"
run_on_source "$migration; INSERT INTO comment VALUES (1, 1)" || exit
if [ "${AWAIT_FENCE:-0}" = 1 ]; then
  wait_until 60 has_result "$CELL_1_DSN" "SELECT count(*) FROM cellshift.fenced_table WHERE relation = 'comment'::regclass" 1 || exit
fi
cellshift move purge 1 --timeout 90s >/dev/null || exit
expect_equal "preserved rows" '{"(1,1)"}' "$(run_sql "$CELL_1_DSN" "SELECT old_rows FROM cellshift.copy_audit_difference")"
finish_case
