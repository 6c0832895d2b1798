#!/bin/bash
# The cells are added with a role without superuser, so they have no event triggers. After the move, a migration renames the tenant column of proj and adds
# an empty one with the old name. An update of tenant 1 on the old cell follows in the same transaction, so that no reconciliation can run between them.
# Expected: the migration or the update is refused, or the owner has the value. CONTROL=1 adds the cells as the superuser.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/common.bash"
start_cluster
create_fixture
[ "${CONTROL:-0}" = 1 ] || use_prepared_role
register_cells
waive_event_triggers
start_ready_move
run_cutover
migration="ALTER TABLE proj RENAME org TO org_old; ALTER TABLE proj ADD org bigint"
run_on_source "$migration; UPDATE proj SET n = 5 WHERE id = 1" || finish_case
run_on_target "$migration" || exit
expect_equal "value on the owner after the acknowledged update" 5 "$(run_on_router "SELECT n FROM proj WHERE id = 1")"
finish_case
