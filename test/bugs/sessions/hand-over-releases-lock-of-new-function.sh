#!/usr/bin/env bash
# A migration creates the cell's first function that takes a session advisory lock. A client calls it at once, and a second client then tries the same lock on the only pooled connection.
# Expected: the second client does not get the lock while the first session lasts. Control: the call follows 5 s after the migration.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
start_cluster
create_fixture
register_cells
start_extra_router --pool-size 1 --queue-timeout 3s
delay_seconds=0; is_control && delay_seconds=5
holder_count=$("$PYTHON" - "$(get_router_dsn 1)" "$CELL_1_APP_DSN" $delay_seconds <<'PYTHON'
import sys, time, psycopg
first, second, migrator = (psycopg.connect(dsn, autocommit=True) for dsn in (sys.argv[1], sys.argv[1], sys.argv[2]))
first.execute("SELECT FROM org")
migrator.execute("CREATE FUNCTION acquire_job() RETURNS boolean LANGUAGE plpgsql AS 'BEGIN RETURN pg_try_advisory_lock(7); END'")
time.sleep(int(sys.argv[3]))
def run_query(connection, query):
    try:
        return connection.execute(query).fetchone()[0]
    except psycopg.Error:
        return False
first_has_lock = run_query(first, "SELECT acquire_job()")
second_has_lock = run_query(second, "SELECT acquire_job()")
print((first_has_lock and run_query(first, "SELECT true")) + second_has_lock)
PYTHON
) || exit
expect_equal "sessions that hold the exclusive lock" 1 "$holder_count"
finish_case
