#!/usr/bin/env bash
# The integer column event.subject_id holds IDs of the bigserial table ticket, without a foreign key. The cells are added, and no tenant moves.
# Expected: `cell add` refuses, or tenant 2 can still insert a ticket with its event. Control: the column is bigint.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
start_cluster
create_fixture
column_type=integer; is_control && column_type=bigint
run_on_cells "CREATE TABLE ticket(id bigserial PRIMARY KEY, org int NOT NULL); CREATE TABLE event(org int NOT NULL, subject_id $column_type)"
write="WITH inserted AS (INSERT INTO ticket(org) VALUES (2) RETURNING id) INSERT INTO event SELECT 2, id FROM inserted"
run_on_source "$write" || exit
(trap - EXIT; register_cells) || { is_control && exit; echo "the registration was refused"; }
expect_equal "error of the write after cell add" "" "$(try_sql "$CELL_1_APP_DSN" "$write")"
finish_case
