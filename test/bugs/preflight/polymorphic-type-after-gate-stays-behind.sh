#!/usr/bin/env bash
# A routed transaction inserts a note and the first upload of type Note, for which the tenancy file has no rule. It commits while the cutover waits for it.
# Expected: the write or the cutover is refused, or the tenant reads the upload afterwards. Control: it commits before the cutover is requested.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
start_cluster
create_fixture
run_on_cells "CREATE TABLE upload(id bigint PRIMARY KEY, model_type text NOT NULL, model_id bigint NOT NULL); CREATE INDEX ON upload(model_type, model_id)"
register_cells 'public.upload: {any_of: [{parent: {column: model_id, table: public.proj}, when: {model_type: Proj}}]}'
start_move_or_accept_refusal
open_session writer "$(get_router_dsn 1)"
errors=$(run_in_session writer "BEGIN; INSERT INTO note VALUES (10, 1); INSERT INTO upload VALUES (1, 'Note', 10)")
if ! is_control; then request_cutover; wait_until 10 is_waiting_for 'write transaction'; fi
errors+=$(run_in_session writer "COMMIT")
[ -z "$errors" ] || { echo "the write was refused: $errors"; finish_case; }
request_lasting_cutover 1 20s >/dev/null 2>&1
echo "phase $(get_move_field phase): $(get_move_field waiting_for)"
expect_equal "acknowledged uploads" 1 "$(run_on_router "SELECT count(*) FROM upload WHERE model_type = 'Note' AND model_id = 10")"
finish_case
