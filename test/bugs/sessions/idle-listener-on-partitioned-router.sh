#!/usr/bin/env bash
# An idle routed session of tenant 1 listens on a channel, and its router loses the controllers. The tenant moves. A client of another router then notifies.
# Expected: within 15 s the listener gets the notification, or FATAL 40001. CONTROL=1 keeps the link to the controllers.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
start_cluster
create_fixture
register_cells
sender_dsn=$(get_router_dsn 1)
start_partitionable_router
start_ready_move
run_python "$(get_router_dsn 1)" "$work_directory/partition" "${CONTROL:-0}" "$sender_dsn" >"$work_directory/result" <<'PYTHON' || exit
import select, subprocess, sys, time, psycopg
listener = psycopg.connect(sys.argv[1], autocommit=True)
listener.execute("LISTEN jobs")
if sys.argv[3] != "1":
    open(sys.argv[2], "w").close()
time.sleep(1)
subprocess.run("cellshift move cutover 1 --timeout 60s", shell=True, capture_output=True, check=True)
psycopg.connect(sys.argv[4], autocommit=True).execute("NOTIFY jobs")
print("has a message" if select.select([listener.fileno()], [], [], 15)[0] else "has no message")
PYTHON
expect_equal "listener" "has a message" "$(cat "$work_directory/result")"
finish_case
