#!/usr/bin/env bash
# A pooled connection names each request's tenant with set_config and a parameter. Its last request was for tenant 2, whose cell
# then stops. Requests of tenant 1, on the other cell, must still succeed. The router has no default cell.
# CONTROL=1 names the tenant with SET.
. "$(dirname "$0")/../lib.sh"
start_cluster; create_fixture; register_cells; start_ready_move; run_cutover
outcomes=$("$PYTHON" - "$cluster_directory" <<'PYTHON'
import os, signal, sys, time, psycopg

connection = psycopg.connect(os.environ["ROUTER_1_DSN"], autocommit=True, options="-c cellshift.session_tenant=on")

def serve_request(tenant):
    try:
        if os.environ.get("CONTROL"):
            connection.execute(f"SET cellshift.tenant = '{tenant}'")
        else:
            connection.execute("SELECT set_config('cellshift.tenant', %s, false)", [str(tenant)])
        return str(connection.execute("SELECT count(*) FROM proj WHERE org = %s", [tenant]).fetchone()[0])
    except psycopg.Error as failure:
        return str(failure.sqlstate)

if [serve_request(1), serve_request(2)] != ["2", "1"]:
    sys.exit("a request has failed before the outage")
pid_file = f"{sys.argv[1]}/cell-1/data/postmaster.pid"
os.kill(int(open(pid_file).readline()), signal.SIGINT)
while os.path.exists(pid_file):
    time.sleep(0.05)
print(*[serve_request(1) for _ in range(3)])
PYTHON
) || exit
expect_equal "results of three requests of tenant 1" "2 2 2" "$outcomes"
finish_case
