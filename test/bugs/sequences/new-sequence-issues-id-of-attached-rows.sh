#!/usr/bin/env bash
# Rows with IDs come under a sequence that has no share yet: a migration attaches their table to a new partitioned one with a serial column,
# or gives the tenant's column to a table whose sequence has been called. Expected: the migration is refused, or no new row gets an ID that the other cell holds.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
start_cluster; create_fixture
run_on_cells "CREATE TABLE old_event(id bigint NOT NULL, org int NOT NULL)"
run_on_source "INSERT INTO old_event VALUES (100, 2)" && run_on_target "INSERT INTO org VALUES (3); INSERT INTO old_event VALUES (1, 3)" || exit
register_cells
pause_node controller-1
# check_new_id TABLE MIGRATION_SQL
check_new_id() {
  local id error
  if ! error=$(run_on_source "$2" 2>&1 && run_on_target "$2" 2>&1); then expect_match "refusal for $1" 'cellshift.highest_id' "$error"; return; fi
  id=$(run_on_source "INSERT INTO $1(org) VALUES (1) RETURNING id") || exit
  expect_equal "rows of $1 with the new ID on the other cell" 0 "$(run_on_target "SELECT count(*) FROM $1 WHERE id = $id")"
}
check_new_id event "CREATE TABLE event(id bigserial, org int NOT NULL) PARTITION BY RANGE (id); ALTER TABLE event ATTACH PARTITION old_event DEFAULT"
run_on_cells "CREATE TABLE label(id bigserial PRIMARY KEY)"
run_on_source "INSERT INTO label VALUES (DEFAULT)" && run_on_target "INSERT INTO label VALUES (DEFAULT), (DEFAULT)" || exit
check_new_id label "ALTER TABLE label ADD org int"
finish_case
