#!/usr/bin/env bash
# A session is pinned by LISTEN. Its router loses the link to the controllers, and the tenant moves. The session then retries a read, as SQLSTATE 40001 advises.
# Expected: its first statement ends the session with FATAL 40001, so that the client reconnects. CONTROL=1 keeps the link.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/cut_router.bash"
start_cluster
create_fixture
register_cells
restart_router_behind_proxy
[ "${CONTROL:-0}" = 1 ] || cut_router_link
"$PYTHON" - "$(get_router_dsn 1)" >"$work_directory/result" <<'PYTHON' || exit
import subprocess, sys, time, psycopg
client = psycopg.connect(sys.argv[1], autocommit=True)
client.execute("LISTEN jobs")
subprocess.run("cellshift move start 1 --to cell-2 --wait".split(), check=True, stdout=subprocess.DEVNULL)
for _ in range(5):
    time.sleep(2)
    try:
        client.execute("SELECT count(*) FROM proj WHERE org = 1")
    except psycopg.Error as error:
        print(error.diag.severity, error.sqlstate, str(error).splitlines()[0], file=sys.stderr)
    if client.closed:
        break
print("ended" if client.closed else "open")
PYTHON
expect_equal "pinned session" ended "$(cat "$work_directory/result")"
finish_case
