#!/usr/bin/env bash
# The bigint IDs of event are close to 2^31, and another table has the undeclared column external_id integer.
# Expected: with the entry that `cell add` prints, cell-2 gets a share above every existing ID, so a later move has no collision. CONTROL=1 makes the column a bigint.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
start_cluster
create_fixture
column_type=integer; is_control && column_type=bigint
run_on_cells "CREATE TABLE event(id bigserial PRIMARY KEY, org int NOT NULL); ALTER TABLE proj ADD external_id $column_type"
run_on_source "INSERT INTO event(org) VALUES (1); SELECT setval('event_id_seq', 2146000000); INSERT INTO event(org) VALUES (1)" >/dev/null || exit
run_on_target "INSERT INTO org VALUES (3)" || exit
declarations=$(trap - EXIT; register_cells 2>&1 | sed -n '/^---$/,$p')
register_cells $'\n'"$declarations"
event_id=$(run_sql "$(get_router_dsn 3)" "INSERT INTO event(org) VALUES (3) RETURNING id") || exit
expect_equal "rows of cell-1 with the ID that cell-2 has issued" 0 "$(run_on_source "SELECT count(*) FROM event WHERE id = $event_id")"
cellshift move start 1 --to cell-2 --wait --timeout 60s >/dev/null
expect_equal "owner" cell-2 "$(get_owner_cell)"
finish_case
