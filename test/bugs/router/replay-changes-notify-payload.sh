#!/usr/bin/env bash
# A routed transaction calls pg_notify with a row's value, 0. Another client sets the value to 1. Right after the flip, the transaction inserts a row and commits.
# Expected: it fails with 40001, or a listener receives 0. Control: no cutover.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
start_cluster
create_fixture
register_cells
start_ready_move
open_session source_listener "$CELL_1_APP_DSN"; open_session target_listener "$CELL_2_APP_DSN"
run_in_session source_listener "LISTEN events"; run_in_session target_listener "LISTEN events"
result=$(run_python "$(get_router_dsn 1)" "${CONTROL:-0}" <<'PYTHON'
import sys, flip, psycopg
client, second = psycopg.connect(sys.argv[1]), psycopg.connect(sys.argv[1], autocommit=True)
second.execute("SELECT FROM proj")
client.execute("SELECT pg_notify('events', n::text) FROM proj WHERE id = 1")
second.execute("UPDATE proj SET n = 1 WHERE id = 1")
if sys.argv[2] != "1":
    flip.run_cutover_until_activation()
try:
    client.execute("INSERT INTO note VALUES (1, 1)")
    client.commit()
except psycopg.errors.SerializationFailure:
    print("40001")
PYTHON
) || exit
[ -z "$result" ] || { echo "the transaction has failed with $result"; finish_case; }
sleep 1
expect_match "notification" 'payload "0"' "$(run_in_session source_listener "SELECT WHERE false")$(run_in_session target_listener "SELECT WHERE false")"
finish_case
