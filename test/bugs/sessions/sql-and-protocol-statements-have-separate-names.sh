#!/usr/bin/env bash
# PostgreSQL has one namespace for the statements of Parse and of PREPARE, and a routed session must too.
# EXPLAIN (GENERIC_PLAN) must also accept parameters in a Query. No tenant moves. CONTROL=1 connects to the cell instead.
. "$(dirname "$0")/../lib.sh"
start_cluster; create_fixture; register_cells
client_dsn=$(get_router_dsn 1); [ -z "${CONTROL:-}" ] || client_dsn=$CELL_1_APP_DSN
"$PYTHON" - "$client_dsn" >"$work_directory/result" <<'PYTHON' || exit
import sys, psycopg

def print_sqlstate(result):
    print((result.error_field(psycopg.pq.DiagnosticField.SQLSTATE) or b"none").decode())

session = psycopg.connect(sys.argv[1], autocommit=True)
connection = session.pgconn
print_sqlstate(connection.exec_(b"EXPLAIN (GENERIC_PLAN) SELECT * FROM proj WHERE id = $1"))
connection.prepare(b"first", b"SELECT 1")
print_sqlstate(connection.exec_(b"EXECUTE first"))
print_sqlstate(connection.exec_(b"BEGIN; DEALLOCATE first; COMMIT"))
connection.exec_(b"ROLLBACK")
connection.exec_(b"PREPARE second AS SELECT 2")
print_sqlstate(connection.exec_prepared(b"second", []))
PYTHON
index=0
for label in "EXPLAIN (GENERIC_PLAN)" "EXECUTE after Parse" "DEALLOCATE after Parse, in a query string" "Bind after PREPARE"; do
  index=$((index + 1))
  expect_equal "error of $label" none "$(sed -n "${index}p" "$work_directory/result")"
done
finish_case
