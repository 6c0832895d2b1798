#!/usr/bin/env bash
# An application's table has a column named format_type, so the router takes its queries for catalog queries.
# Expected: a lookup by an ID that equals a type's number returns that row. No tenant moves.
# CONTROL=1 names the column file_format.
. "$(dirname "$0")/../lib.sh"
column=format_type
[ -z "${CONTROL:-}" ] || column=file_format
start_cluster
create_fixture
run_on_cells "CREATE TABLE export(id bigint PRIMARY KEY, org int NOT NULL, $column text)"
# The number of the row type of proj. Each table has two such numbers.
row_id=$("$PYTHON" -c 'import hashlib; print(2**30 + int.from_bytes(hashlib.sha256(b"~public.proj").digest()[:4], "big") % 2**30)')
run_on_source "INSERT INTO export SELECT generate_series(1, 30000), 2, 'pdf'" "INSERT INTO export VALUES ($row_id, 1, 'csv')" || exit
register_cells
expect_equal "row by constant" "$row_id|1|csv" "$(run_on_router "SELECT id, org, $column FROM export WHERE id = $row_id")"
expect_equal "row by parameter, with a quoted column" "$row_id|1|csv" "$("$PYTHON" -c 'import psycopg, sys
print(*psycopg.connect(sys.argv[1]).execute(sys.argv[2], [int(sys.argv[3])]).fetchone(), sep="|")' \
  "$(get_router_dsn 1)" "SELECT id, org, \"export\".\"$column\" FROM export WHERE id = %s" "$row_id")"
finish_case
