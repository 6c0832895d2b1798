#!/usr/bin/env bash
# The router has --default-cell cell-1, which is down. Tenant 1 has moved to cell-2. An open connection names it as the Prisma recipe
# of docs/applications.md does, with set_config and a parameter.
# Expected: the transaction runs on cell-2, as it does with SET. CONTROL=1 leaves cell-1 running.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
start_cluster
create_fixture
register_cells
{ cellshift move start 1 --to cell-2 --wait --timeout 60s && cellshift move purge 1; } >/dev/null || exit
start_extra_router --default-cell cell-1
results=$("$PYTHON" - "$ROUTER_1_DSN" "$(get_node_pid cell-1)" "${CONTROL:-0}" <<'PYTHON'
import os, signal, sys, time, psycopg
connection = psycopg.connect(sys.argv[1], autocommit=True)
if sys.argv[3] != "1":
    os.kill(int(sys.argv[2]), signal.SIGINT)
    time.sleep(3)
for sql, parameters in ("SET LOCAL cellshift.tenant = '1'", None), ("SELECT set_config('cellshift.tenant', %s, true)", ["1"]):
    try:
        with connection.transaction():
            connection.execute(sql, parameters)
            print(connection.execute("SELECT count(*) FROM proj WHERE org = 1").fetchone()[0])
    except psycopg.Error as error:
        print(error.sqlstate)
PYTHON
) || exit
expect_equal "row counts with SET LOCAL and with set_config" "2 2" "$(xargs <<<"$results")"
finish_case
