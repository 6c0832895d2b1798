#!/usr/bin/env bash
# The controller is down, and the application draws more values of a `key` sequence than its cell's share has.
# Expected: nextval fails, or returns no value that cell-2 has issued. Control: it draws 10 values.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
start_cluster
create_fixture
run_on_cells "CREATE SEQUENCE ticket_number AS smallint"
register_cells $'\nsequences: {public.ticket_number: key}'
resident_id=$(run_on_target "SELECT nextval('ticket_number')") || exit
stop_node controller-1 KILL
id_count=5000; is_control && id_count=10
expect_match "values of cell-1 that cell-2 has issued" '^0$|2200H' \
  "$(try_sql "$CELL_1_APP_DSN" "SELECT count(*) FROM generate_series(1, $id_count) WHERE nextval('ticket_number') = $resident_id")"
finish_case
