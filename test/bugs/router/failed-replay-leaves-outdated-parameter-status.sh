#!/usr/bin/env bash
# A routed transaction reads a row and then runs SET LOCAL TimeZone. The tenant is cut over and the row changes, so the router's replay fails with 40001. The client rolls back.
# Expected: the last ParameterStatus has the session's time zone, so psycopg gives a timestamp the date that the server gives it. CONTROL=1 leaves the row unchanged, so the replay succeeds.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
start_cluster --pg-setting timezone=UTC
create_fixture
register_cells
start_ready_move
run_python "$(get_router_dsn 1)" "${CONTROL:-0}" >"$work_directory/result" <<'PYTHON' || exit
import subprocess, sys, psycopg
client, writer = psycopg.connect(sys.argv[1]), psycopg.connect(sys.argv[1], autocommit=True)
client.execute("SELECT n FROM proj WHERE id = 1")
client.execute("SET LOCAL TimeZone = 'Asia/Tokyo'")
subprocess.run("cellshift move cutover 1 --timeout 60s", shell=True, capture_output=True, check=True)
if sys.argv[2] != "1":
    writer.execute("UPDATE proj SET n = 1 WHERE id = 1")
try:
    client.execute("SELECT count(*) FROM proj WHERE org = 1")
except psycopg.errors.SerializationFailure as error:
    print(error.sqlstate, file=sys.stderr)
client.rollback()
instant, server_date = client.execute("SELECT instant, instant::date FROM (VALUES (timestamptz '2026-01-01 20:00Z')) AS sample(instant)").fetchone()
print(server_date, instant.date(), client.info.parameter_status("TimeZone"))
PYTHON
expect_equal "server's date, driver's date and reported time zone" "2026-01-01 2026-01-01 UTC" "$(cat "$work_directory/result")"
finish_case
