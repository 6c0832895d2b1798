#!/usr/bin/env bash
# A query string has EXECUTE and DEALLOCATE of a statement that Parse has created. Expected: the INSERT runs, or the string fails.
# A failed string must also leave no statement of the router under the client's name. No tenant moves.
# CONTROL=1 sends each DEALLOCATE as a query string of its own.
. "$(dirname "$0")/../lib.sh"
start_cluster; create_fixture; register_cells
"$PYTHON" - "$(get_router_dsn 1)" "${CONTROL:-0}" >"$work_directory/result" <<'PYTHON' || exit
import sys, psycopg

def get_sqlstate(result):
    return (result.error_field(psycopg.pq.DiagnosticField.SQLSTATE) or b"none").decode()

is_control = sys.argv[2] == "1"
session = psycopg.connect(sys.argv[1], autocommit=True)
connection = session.pgconn
connection.prepare(b"insert_project", b"INSERT INTO proj(id, org) VALUES ($1, 1)")
deallocation = b"" if is_control else b"DEALLOCATE insert_project;"
print(get_sqlstate(connection.exec_(b"BEGIN; EXECUTE insert_project(10); " + deallocation + b" COMMIT")))
connection.exec_(b"ROLLBACK")

connection.prepare(b"second", b"SELECT 1")
connection.exec_(b"SELECT 1/0;" + (b"" if is_control else b"DEALLOCATE second"))
connection.exec_(b"DEALLOCATE second")
print(get_sqlstate(connection.exec_(b"PREPARE second AS SELECT 2")))
PYTHON
expected_count=0; [ "$(sed -n 1p "$work_directory/result")" != none ] || expected_count=1
expect_equal "rows of the acknowledged INSERT" "$expected_count" "$(run_on_source "SELECT count(*) FROM proj WHERE id = 10")"
expect_equal "error of PREPARE under a deallocated name" none "$(sed -n 2p "$work_directory/result")"
finish_case
