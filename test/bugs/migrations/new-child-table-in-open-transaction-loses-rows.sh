#!/usr/bin/env bash
# The tenancy file has a parent rule for the table description. A migration on the source creates and fills that table, in a transaction that is open when the cutover is requested.
# The target gets the empty table. Expected: the migration fails, or the tenant reads its rows. Control: the transaction commits before the request.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
start_cluster
create_fixture
register_cells 'public.description: {parent: {column: proj, table: public.proj}}'
start_ready_move
migration="CREATE TABLE description(proj bigint PRIMARY KEY, body text)"
open_session migrator "$CELL_1_APP_DSN"
errors=$(run_in_session migrator "BEGIN; $migration; INSERT INTO description SELECT id, path FROM proj")
is_control || request_lasting_cutover 1 15s >/dev/null 2>&1
echo "phase before the migration commits: $(get_move_field phase)"
errors+=$(run_in_session migrator COMMIT)
[ -z "$errors" ] || { echo "the migration has failed: $errors"; finish_case; }
run_on_target "$migration" || exit
request_cutover
wait_for_move_or_accept_refusal
expect_equal "acknowledged rows of tenant 1" 2 "$(run_on_router "SELECT count(*) FROM description JOIN proj ON proj.id = description.proj WHERE org = 1")"
finish_case
