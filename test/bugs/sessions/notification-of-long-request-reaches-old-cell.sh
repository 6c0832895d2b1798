#!/usr/bin/env bash
# One request runs BEGIN, a long query, NOTIFY and COMMIT. The tenant moves during the query, and a listener then connects.
# Expected: the request fails with 40001 or, after its COMMIT, with 55000; or the listener gets the notification.
# CONTROL=1 sends each statement in a request of its own.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
start_cluster
create_fixture
register_cells
start_ready_move
result=$("$PYTHON" - "$(get_router_dsn 1)" "$CELL_1_APP_DSN" <<'PYTHON'
import concurrent.futures, os, subprocess, sys, time, psycopg
sender, blocker = psycopg.connect(sys.argv[1], autocommit=True), psycopg.connect(sys.argv[2], autocommit=True)
blocker.execute("SELECT pg_advisory_lock(7)")
statements = ["BEGIN", "DO $$ BEGIN WHILE EXISTS (SELECT FROM pg_locks WHERE locktype = 'advisory' AND classid = 0 AND objid = 7) LOOP PERFORM pg_sleep(0.1); END LOOP; END $$",
              "NOTIFY jobs", "COMMIT"]
def send_statements():
    for request in statements if os.environ.get("CONTROL") == "1" else ["; ".join(statements)]:
        sender.execute(request)
sending = concurrent.futures.ThreadPoolExecutor().submit(send_statements)
try:
    while not blocker.execute("SELECT FROM pg_stat_activity WHERE wait_event = 'PgSleep'").rowcount:
        time.sleep(0.1)
    subprocess.run("cellshift move cutover 1 --timeout 60s".split(), check=True, stdout=subprocess.DEVNULL)
    listener, notifications = psycopg.connect(sys.argv[1], autocommit=True), []
    listener.add_notify_handler(notifications.append)
    listener.execute("LISTEN jobs")
finally:
    blocker.close()
failure = sending.exception()
time.sleep(2)
listener.execute("SELECT 1")
print(failure.sqlstate if failure else len(notifications))
PYTHON
) || exit
[ "$result" = 40001 ] || [ "$result" = 55000 ] || expect_equal "notifications of the committed transaction" 1 "$result"
finish_case
