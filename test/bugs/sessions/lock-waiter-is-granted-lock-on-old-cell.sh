#!/usr/bin/env bash
# A routed client waits in pg_advisory_lock behind a transaction. The tenant is cut over, and a third client takes the lock on the new cell. The transaction then ends.
# Expected: the waiter keeps waiting or fails, because its router knows that the tenant has left. CONTROL=1 omits the cutover.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
start_cluster
create_fixture
register_cells
start_ready_move
run_python "$(get_router_dsn 1)" "${CONTROL:-0}" >"$work_directory/result" <<'PYTHON' || exit
import concurrent.futures, subprocess, sys, time, psycopg
first, waiter, third = (psycopg.connect(sys.argv[1], autocommit=True) for _ in range(3))
first.execute("BEGIN")
first.execute("SELECT pg_advisory_xact_lock(7)")
grant = concurrent.futures.ThreadPoolExecutor().submit(waiter.execute, "SELECT pg_advisory_lock(7)")
time.sleep(0.5)
if sys.argv[2] != "1":
    subprocess.run("cellshift move cutover 1 --timeout 60s", shell=True, capture_output=True, check=True)
third_has_lock = third.execute("SELECT pg_try_advisory_lock(7)").fetchone()[0]
time.sleep(2)
first.close()
concurrent.futures.wait([grant], timeout=5)
print(int(third_has_lock) + int(grant.done() and grant.exception() is None))
third.close()
PYTHON
expect_equal "clients that were granted the lock" 1 "$(cat "$work_directory/result")"
finish_case
