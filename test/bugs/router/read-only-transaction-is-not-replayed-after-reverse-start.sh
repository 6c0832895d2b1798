#!/usr/bin/env bash
# A routed transaction reads one row while the move is ready. It sends its next statement 3 s after the cutover, and no row has changed.
# Expected: it is replayed on the new owner and commits, as docs/router.md describes. Control: it continues right after the flip.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
start_cluster
create_fixture
register_cells
start_ready_move
delay_seconds=3; is_control && delay_seconds=0
result=$(run_python "$(get_router_dsn 1)" $delay_seconds <<'PYTHON'
import sys, time, flip, psycopg
client = psycopg.connect(sys.argv[1])
client.execute("SELECT FROM proj")
client.commit()
client.execute("SELECT path FROM proj WHERE id = 1")
flip.run_cutover_until_activation()
time.sleep(int(sys.argv[2]))
try:
    client.execute("INSERT INTO note VALUES (1, 1)")
    client.commit()
    print("committed")
except psycopg.errors.SerializationFailure as error:
    print(error.sqlstate, error.diag.message_primary)
PYTHON
) || exit
expect_equal "outcome" committed "$result"
finish_case
