#!/usr/bin/env bash
# One connection reads an enum before a move, and other user-defined types for the first time after it. Like asyncpg and JDBC, it then looks them up in the catalog.
# The cells have equal schemas, and different OIDs.
# Expected: the catalog agrees with the OIDs of descriptions, parameters and binary values. A refusal of the move that names a type is also correct.
# CONTROL=1 omits the move.
. "$(dirname "$0")/../lib.sh"
start_cluster
# The source has a longer history of migrations than the target.
run_on_source "CREATE TYPE obsolete AS ENUM (); DROP TYPE obsolete" || exit
run_on_cells "CREATE TYPE visibility AS ENUM (); CREATE TYPE priority AS ENUM (); CREATE TYPE setting AS (value visibility)"
run_on_cells "ALTER TYPE visibility ADD VALUE 'private'; ALTER TYPE priority ADD VALUE 'high'"
create_fixture
run_on_cells "ALTER TABLE proj ADD visibility visibility DEFAULT 'private', ADD priority priority DEFAULT 'high', ADD setting setting DEFAULT '(private)'"
register_cells
cellshift move plan 1 --to cell-2 >"$work_directory/plan" 2>&1 || { grep -q visibility "$work_directory/plan" && finish_case; exit; }
"$PYTHON" - "$(get_router_dsn 1)" >"$work_directory/results" <<'PYTHON' || exit
import os, subprocess, sys, psycopg
with psycopg.connect(sys.argv[1], autocommit=True) as connection:
    def fetch_value(sql, *parameters):
        return (connection.execute(sql, parameters).fetchone() or [None])[0]

    fetch_value("SELECT visibility FROM proj WHERE id = 1")
    if os.environ.get("CONTROL") != "1":
        subprocess.run("cellshift move start 1 --to cell-2 --wait", shell=True, check=True, capture_output=True)

    described_oid = connection.execute("SELECT priority FROM proj WHERE id = 1").description[0].type_code
    print(fetch_value("SELECT typname FROM pg_type WHERE oid = %s::oid", described_oid))

    priority_oid = fetch_value("SELECT oid FROM pg_type WHERE typname = 'priority'")
    result = connection.pgconn.exec_params(b"UPDATE proj SET priority = $1 WHERE id = 1", [b"high"], [priority_oid])
    print((result.command_status or result.error_message).decode().splitlines()[0])

    result = connection.pgconn.exec_params(b"SELECT setting FROM proj WHERE id = 1", [], result_format=1)
    member_oid = fetch_value("SELECT atttypid FROM pg_type JOIN pg_attribute ON attrelid = typrelid WHERE typname = 'setting'")
    print(member_oid == int.from_bytes(result.get_value(0, 0)[4:8], "big"))
PYTHON
expect_equal "name of the described type" priority "$(sed -n 1p "$work_directory/results")"
expect_equal "write with a parameter type from the catalog" "UPDATE 1" "$(sed -n 2p "$work_directory/results")"
expect_equal "the member of a composite value has the OID of the catalog" True "$(sed -n 3p "$work_directory/results")"
finish_case
