#!/usr/bin/env bash
# A read with cellshift.standby_reads=on runs on cell-1's standby while its tenant cuts over. The client then sends a cancel request.
# Expected: the read ends with 57014 within 20 s.
# CONTROL=1 omits the cutover.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
start_cluster --standbys 1
create_fixture
register_cells
start_ready_move
outcome=$("$PYTHON" - "$(get_router_dsn 1)" "$(get_server_dsn "$CELL_1_DSN" 2)" <<'PYTHON'
import os, queue, subprocess, sys, threading, time
import psycopg
client = psycopg.connect(sys.argv[1], autocommit=True, options="-c cellshift.standby_reads=on")
standby, outcomes = psycopg.connect(sys.argv[2], autocommit=True), queue.Queue()
has_cancelled = threading.Event()

def run_reads():
    # A read that falls back to the primary before the cutover returns at once, and is repeated.
    try:
        while not has_cancelled.is_set():
            client.execute("SELECT pg_sleep(100) FROM proj WHERE id = 1 AND (n = 1 OR pg_is_in_recovery())")
    except psycopg.Error as error:
        outcomes.put(error.sqlstate or " ".join(str(error).split()))

threading.Thread(target=run_reads, daemon=True).start()
deadline = time.monotonic() + 30
while not standby.execute("SELECT count(*) FROM pg_stat_activity WHERE wait_event = 'PgSleep' AND usename = 'app'").fetchone()[0]:
    assert time.monotonic() < deadline, "no read has started on the standby within 30 s"
    time.sleep(0.1)
psycopg.connect(sys.argv[1], autocommit=True).execute("UPDATE proj SET n = 1 WHERE id = 1")
if os.environ.get("CONTROL") != "1":
    subprocess.run("cellshift move cutover 1 --timeout 40s".split(), check=True, capture_output=True)
has_cancelled.set()
client.cancel()
try:
    print(outcomes.get(timeout=20), flush=True)
except queue.Empty:
    print("still running", flush=True)
os._exit(0)
PYTHON
) || exit
expect_equal "outcome of the cancelled read" 57014 "$outcome"
finish_case
