#!/usr/bin/env bash
# A worker has LISTEN, and its driver prepares and deallocates 3,000 distinct statements, as one with a bounded statement cache does.
# Expected: its connection to the cell keeps about 1,000 prepared statements, the limit of docs/session-state.md.
# CONTROL=1 omits LISTEN.
. "$(dirname "$0")/../lib.sh"
start_cluster
create_fixture
register_cells
prepared_count=$("$PYTHON" - "$(get_router_dsn 1)" <<'PYTHON'
import os, sys, psycopg
with psycopg.connect(sys.argv[1], autocommit=True) as connection:
    if os.environ.get("CONTROL") != "1":
        connection.execute("LISTEN jobs")
    for index in range(3000):  # psycopg deallocates all but the last 100.
        connection.execute(f"SELECT n + {index} FROM proj WHERE id = %s", [1], prepare=True)
    print(connection.execute("SELECT count(*) FROM pg_prepared_statements").fetchone()[0])
PYTHON
) || exit
((prepared_count <= 1100)) || record_failure "prepared statements of the backend: expected at most 1100, got $prepared_count"
finish_case
