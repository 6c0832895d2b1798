#!/usr/bin/env bash
# A transaction on the target deletes an unused row of TABLE, by default a local one. The tenant then references that row.
# Expected: the cutover waits for the transaction. CONTROL=1 ends it first.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
start_cluster
create_fixture
run_on_cells "CREATE TABLE region(id int PRIMARY KEY); CREATE TABLE theme(id int PRIMARY KEY, org int);
  INSERT INTO region VALUES (1); INSERT INTO theme VALUES (1);
  CREATE TABLE account(id int PRIMARY KEY, org int NOT NULL, region int REFERENCES region, theme int REFERENCES theme)"
register_cells 'public.region: local'
# The target of a revert still has its slot, whose creation would wait for the transaction.
cellshift move start 1 --to cell-2 --wait --timeout 60s >/dev/null && cellshift move audit 1 --timeout 60s >/dev/null || exit
open_session deletion "$CELL_1_APP_DSN"
[ -z "$(run_in_session deletion "BEGIN; DELETE FROM ${TABLE:-region}")" ] || exit
wait_until 30 run_on_router "INSERT INTO account VALUES (1, 1, 1, 1)" || exit
is_control && run_in_session deletion ROLLBACK
cellshift move revert 1 --timeout 1s >/dev/null 2>&1
has_cutover_settled() { [ "$(get_owner_cell)" = cell-1 ] || is_waiting_for 'transaction'; }
wait_until 90 has_cutover_settled || exit
is_control || expect_equal "owner while the deletion is open" cell-2 "$(get_owner_cell)"
run_in_session deletion ROLLBACK
require_phase moved
finish_case
