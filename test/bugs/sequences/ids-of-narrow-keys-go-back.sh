#!/bin/bash
# The table ticket has a smallint key, and the integer key of event has passed a quarter of its range. Tenant 1 inserts into both before a move, after it, and after a revert.
# Expected: the move is refused until the printed declarations are applied, and the IDs are then unique. Control: both keys are integer and start at 1, and the IDs increase.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
start_cluster
create_fixture
ticket_key_type=smallserial first_event_id=600000000
is_control && ticket_key_type=serial first_event_id=1
run_on_cells "CREATE TABLE ticket(id $ticket_key_type PRIMARY KEY, org int NOT NULL, step int); CREATE TABLE event(id serial PRIMARY KEY, org int NOT NULL, step int)"
run_on_source "ALTER SEQUENCE event_id_seq RESTART $first_event_id; INSERT INTO event(org) VALUES (2)" || exit
register_cells
insert_rows() { run_on_router "INSERT INTO ticket(org, step) VALUES (1, $1); INSERT INTO event(org, step) VALUES (1, $1)" || exit; }
get_step_order() { run_on_router "SELECT string_agg(step::text, ',' ORDER BY id) FROM $1 WHERE org = 1"; }
insert_rows 1
if ! is_control; then
  expect_match "refusal" 'unordered_sequences:.*public.event_id_seq.*public.ticket_id_seq' "$(cellshift move start 1 --to cell-2 --wait --timeout 60s 2>&1 | xargs -d '\n')"
  cellshift move plan 1 --to cell-2 --declarations >>"$work_directory/tenancy.yaml"
  apply_tenancy "$work_directory/tenancy.yaml" >/dev/null || exit
fi
start_ready_move
run_cutover
insert_rows 2
cellshift move revert 1 --timeout 60s >/dev/null || exit
insert_rows 3
expected_order=1,3,2; is_control && expected_order=1,2,3
expect_equal "order of the smallint IDs" $expected_order "$(get_step_order ticket)"
expect_equal "order of the integer IDs" $expected_order "$(get_step_order event)"
finish_case
