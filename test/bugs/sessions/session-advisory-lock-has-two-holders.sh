#!/usr/bin/env bash
# A routed client of tenant 1 holds a session advisory lock, and runs a query of 15 s. The tenant is cut over meanwhile, and a second client tries the lock.
# Expected: the second client gets the lock only after the first session has ended. Control: no cutover.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
start_cluster
create_fixture
register_cells
start_ready_move
result=$("$PYTHON" - "$(get_router_dsn 1)" "${CONTROL:-0}" <<'PYTHON'
import select, subprocess, sys, time, psycopg
holder, second = (psycopg.connect(sys.argv[1], autocommit=True) for _ in range(2))
holder.execute("SELECT pg_advisory_lock(7)")
holder.pgconn.send_query(b"SELECT pg_sleep(15)")
if sys.argv[2] != "1":
    subprocess.run("cellshift move cutover 1 --timeout 10s", shell=True, capture_output=True)
second_has_lock = second.execute("SELECT pg_try_advisory_lock(7)").fetchone()[0]
holder_has_message = bool(select.select([holder.fileno()], [], [], 2)[0])
print("two holders for over 2 s" if second_has_lock and not holder_has_message else "one holder")
PYTHON
) || exit
expect_equal "advisory lock" "one holder" "$result"
finish_case
