#!/usr/bin/env bash
# A listener ignores its own notifications as PostgreSQL's manual describes for NOTIFY: it compares the sender's process ID with that of its connection.
# Expected: the two are equal. CONTROL=1 connects to the cell.
. "$(dirname "$0")/../lib.sh"
start_cluster
create_fixture
register_cells
dsn=$([ "${CONTROL:-}" = 1 ] && echo "$CELL_1_APP_DSN" || get_router_dsn 1)
is_own=$("$PYTHON" - "$dsn" <<'PYTHON'
import sys, psycopg
with psycopg.connect(sys.argv[1], autocommit=True) as connection:
    connection.add_notify_handler(lambda notification: print(notification.pid == connection.info.backend_pid))
    for statement in "LISTEN jobs", "NOTIFY jobs", "SELECT 1":
        connection.execute(statement)
PYTHON
) || exit
expect_equal "the notification is recognized as the session's own" True "$is_own"
finish_case
