#!/bin/bash
# The cells are added with a role without superuser, so they have no event triggers. Expected: the move is refused until both cells have them,
# and the old cell then refuses a row in a new table, and an empty column with the name of the tenant column.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/migrations.bash"
start_cluster
create_fixture
superuser_dsns=("$CELL_1_DSN" "$CELL_2_DSN")
use_prepared_role
register_cells
expect_refusal() {
  cellshift move start 1 --to cell-2 --wait >/dev/null 2>&1
  expect_equal "cells that the refusal names" "$1" "$(get_move_field error | grep -oP 'cell-.(?= lacks the fence.s event triggers)' | xargs)"
  ((failure_count == 0)) || exit
}
expect_refusal "cell-1 cell-2"
run_sql "${superuser_dsns[0]}" "SELECT cellshift.create_event_triggers()" || exit
expect_refusal "cell-2"
cellshift cell add cell-2 --dsn "${superuser_dsns[1]}" >/dev/null || exit
start_ready_move
run_cutover
for statements in "CREATE TABLE comment(id bigint PRIMARY KEY, org int NOT NULL); INSERT INTO comment VALUES (1, 1)" \
  "ALTER TABLE proj RENAME org TO org_old; ALTER TABLE proj ADD org bigint; UPDATE proj SET n = 5 WHERE id = 1"; do
  run_on_source "$statements" && record_failure "the old cell has accepted a write: $statements"
done
finish_case
