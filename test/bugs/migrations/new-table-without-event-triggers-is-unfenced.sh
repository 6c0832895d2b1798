#!/bin/bash
# The cells are added with a role without superuser, so they have no event triggers. After the move, the old cell gets a new table and a row of tenant 1 in it.
# One transaction does both, so that no reconciliation can run between them.
# Expected: the insert is refused, or the owner has the row. CONTROL=1 adds the cells as the superuser.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/common.bash"
start_cluster
create_fixture
[ "${CONTROL:-0}" = 1 ] || use_prepared_role
register_cells
waive_event_triggers
start_ready_move
run_cutover
migration="CREATE TABLE comment(id bigint PRIMARY KEY, org int NOT NULL)"
run_on_target "$migration" || exit
run_on_source "$migration; INSERT INTO comment VALUES (1, 1)" || finish_case
expect_equal "acknowledged comments on the owner" 1 "$(run_on_router "SELECT count(*) FROM comment")"
finish_case
