#!/usr/bin/env bash
# One session sends a notification, and another receives it.
# Expected: it has the process ID of the sender's login. CONTROL=1 connects to the cell.
. "$(dirname "$0")/../lib.sh"
start_cluster; create_fixture; register_cells
dsn=$([ "${CONTROL:-}" = 1 ] && echo "$CELL_1_APP_DSN" || get_router_dsn 1)
process_ids=$("$PYTHON" - "$dsn" <<'PYTHON'
import sys, time, psycopg
listener, sender = (psycopg.connect(sys.argv[1], autocommit=True) for _ in range(2))
notifications = []
listener.add_notify_handler(notifications.append)
listener.execute("LISTEN jobs")
sender.execute("NOTIFY jobs")
deadline = time.monotonic() + 60
while not notifications and time.monotonic() < deadline:
    time.sleep(0.1)
    listener.execute("SELECT 1")
print(sender.info.backend_pid, notifications[0].pid)
PYTHON
) || exit
expect_equal "process ID of the notification" "${process_ids% *}" "${process_ids#* }"
finish_case
