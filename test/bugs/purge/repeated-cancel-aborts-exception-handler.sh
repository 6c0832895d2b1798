#!/usr/bin/env bash
# One cancel request must interrupt a statement once. CONTROL=1 uses statement_timeout instead.
. "$(dirname "$0")/../lib.sh"
start_cluster; create_fixture; register_cells
outcome=$("$PYTHON" - "$(get_router_dsn 1)" "${CONTROL:-0}" <<'PYTHON'
import sys, psycopg
connection = psycopg.connect(sys.argv[1], autocommit=True)
if sys.argv[2] == "1":
    connection.execute("SET statement_timeout = '2s'")
else:
    connection.add_notice_handler(lambda notice: connection.cancel())
try:
    connection.execute("""DO $$ BEGIN RAISE NOTICE 'started'; PERFORM pg_sleep(20);
        EXCEPTION WHEN query_canceled THEN UPDATE proj SET n = 1 WHERE id = 1; PERFORM pg_sleep(5); END $$""")
    print("completed")
except psycopg.Error as error:
    print(error.sqlstate)
PYTHON
) || exit
expect_equal "outcome of the statement" completed "$outcome"
expect_equal "write of the handler" 1 "$(run_on_router "SELECT n FROM proj WHERE id = 1")"
finish_case
