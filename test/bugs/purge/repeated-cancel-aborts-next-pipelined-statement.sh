#!/usr/bin/env bash
# The first statement of a pipeline catches query_canceled. Expected: one cancel request does not also cancel the second. CONTROL=1 connects to the cell.
# A router repeats the request for only 1.5 s, which a stalled backend can miss, so each of 10 attempts must complete.
. "$(dirname "$0")/../lib.sh"
start_cluster; create_fixture; register_cells
dsn=$([ "${CONTROL:-}" = 1 ] && echo "$CELL_1_APP_DSN" || get_router_dsn 1)
outcome=$("$PYTHON" - "$dsn" "$CELL_1_DSN" <<'PYTHON'
import sys, time, psycopg
ATTEMPT_COUNT = 10
monitor = psycopg.connect(sys.argv[2], autocommit=True)

def wait_for_first_statement():
    deadline = time.monotonic() + 60
    while not monitor.execute("SELECT 1 FROM pg_stat_activity WHERE wait_event = 'PgSleep' AND query LIKE '%query_canceled%'").fetchall():
        if time.monotonic() > deadline:
            sys.exit("the first statement did not start within 60 s")
        time.sleep(0.05)

def run_pipeline():
    connection = psycopg.connect(sys.argv[1], autocommit=True)
    protocol = connection.pgconn
    protocol.nonblocking = 0
    protocol.enter_pipeline_mode()
    protocol.send_query_params(b"DO $$ BEGIN PERFORM pg_sleep(120); EXCEPTION WHEN query_canceled THEN NULL; END $$", None)
    protocol.send_query_params(b"SELECT pg_sleep(3)", None)
    protocol.pipeline_sync()
    wait_for_first_statement()
    connection.cancel()
    outcomes = []
    for _ in range(2):
        outcomes.append((protocol.get_result().error_field(psycopg.pq.DiagnosticField.SQLSTATE) or b"ok").decode())
        protocol.get_result()  # None ends the results of a statement.
    connection.close()
    return " ".join(outcomes)

for _ in range(ATTEMPT_COUNT):
    outcome = run_pipeline()
    if outcome != "ok ok":
        break
print(outcome)
PYTHON
) || exit
expect_equal "outcomes of the two statements" "ok ok" "$outcome"
finish_case
