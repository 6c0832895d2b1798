#!/usr/bin/env bash
# A session with standby reads runs an autocommit SELECT of a function that inserts a row, and that has a handler for OTHERS. No move is involved.
# On a standby the handler discards the error 25006, by which the router would know to use the primary.
# Expected: every acknowledged call has inserted its row.
# CONTROL=1 omits the handler.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
handler="EXCEPTION WHEN OTHERS THEN NULL;"
is_control && handler=
start_cluster --standbys 1
create_fixture
run_on_cells "CREATE FUNCTION add_note(note_id bigint) RETURNS void LANGUAGE plpgsql AS 'BEGIN INSERT INTO note VALUES (note_id, 1); $handler END'"
register_cells
client_dsn="$(get_router_dsn 1)&options=-c%20cellshift.standby_reads%3Don"
for note_id in 1 2 3 4 5; do
  wait_until 60 has_result "$client_dsn" "SELECT pg_is_in_recovery()" t || exit
  run_sql "$client_dsn" "SELECT add_note($note_id)" >/dev/null || exit
done
expect_equal "rows of the acknowledged calls" 5 "$(run_on_router "SELECT count(*) FROM note")"
finish_case
