#!/usr/bin/env bash
# A direct transaction inserts a row of the shared table tag, runs SET CONSTRAINTS ALL IMMEDIATE, and only then calls check_owner for tenant 1.
# Expected: the move is refused, or the tenant reads that row after the cutover. CONTROL=1 names the tenant first.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
first_sql=SELECT; is_control && first_sql="SELECT cellshift.check_owner('1')"
start_cluster
create_fixture
run_on_cells "CREATE TABLE tag(id int PRIMARY KEY); ALTER TABLE proj ADD tag int REFERENCES tag"
register_cells 'public.tag: shared'
run_on_source BEGIN "$first_sql" "INSERT INTO tag VALUES (1)" "SET CONSTRAINTS ALL IMMEDIATE" "SELECT cellshift.check_owner('1')" COMMIT >/dev/null || exit
expected_refusal='shared table public.tag has rows that nothing references and that no known tenant has created'
start_move_or_accept_refusal
run_cutover_or_accept_refusal
expect_equal "keys of tag after the cutover" 1 "$(run_on_router "SELECT id FROM tag")"
finish_case
