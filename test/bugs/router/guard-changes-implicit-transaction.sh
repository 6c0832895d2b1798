#!/usr/bin/env bash
# The router's guard shares the implicit transaction of a client's statement, and takes its snapshot.
# Expected: the results of a direct connection. CONTROL=1 connects to the cell.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
start_cluster
create_fixture
run_on_cells "CREATE PROCEDURE commit_work() LANGUAGE plpgsql AS 'BEGIN COMMIT; END'"
register_cells
dsn=$(get_router_dsn 1)
! is_control || dsn=$CELL_1_APP_DSN
expect_equal "isolation level after NOTIFY" "" "$(try_sql "$dsn" "NOTIFY jobs; START TRANSACTION ISOLATION LEVEL REPEATABLE READ")"
expect_equal "CALL after COMMIT in a pipeline" "" "$("$PYTHON" - "$dsn" <<'PYTHON'
import sys, psycopg
connection = psycopg.connect(sys.argv[1], autocommit=True)
try:
    with connection.pipeline():
        for statement in "BEGIN", "SELECT 1", "COMMIT", "CALL commit_work()":
            connection.execute(statement)
except psycopg.Error as error:
    print(error.sqlstate)
PYTHON
)"
finish_case
