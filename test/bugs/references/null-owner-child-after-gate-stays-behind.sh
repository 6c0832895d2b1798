#!/usr/bin/env bash
# The tenant has three rows. A routed transaction updates a project and inserts its line, with a foreign key and a NULL tenant column. It commits while the cutover waits for it.
# Expected: the write or the cutover is refused, or the row moves. Control: it commits before the cutover is requested.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
start_cluster
create_fixture
run_on_cells "CREATE TABLE line(id bigint PRIMARY KEY, org int, proj bigint NOT NULL REFERENCES proj); CREATE INDEX ON line(proj)"
register_cells
start_move_or_accept_refusal
open_session writer "$(get_router_dsn 1)"
errors=$(run_in_session writer "BEGIN; UPDATE proj SET n = 1 WHERE id = 1; INSERT INTO line VALUES (1, NULL, 1)")
if ! is_control; then request_cutover; wait_until 10 is_waiting_for 'write transaction'; fi
errors+=$(run_in_session writer "COMMIT")
[ -z "$errors" ] || { echo "the write was refused: $errors"; finish_case; }
request_lasting_cutover 1 20s >/dev/null 2>&1
echo "phase $(get_move_field phase): $(get_move_field waiting_for)"
expect_equal "acknowledged lines of project 1" 1 "$(run_on_router "SELECT count(*) FROM line WHERE proj = 1")"
finish_case
