#!/usr/bin/env bash
# psycopg selects the decoder of a binary array's elements by the OID inside the value. It has registered the router's number, and COPY has the cell's.
# Expected: binary COPY TO returns the same values as on a direct connection. No tenant moves.
# CONTROL=1 connects to the cell directly.
. "$(dirname "$0")/../lib.sh"
start_cluster
create_fixture
run_on_cells "CREATE TYPE mood AS ENUM ('calm', 'busy'); ALTER TABLE proj ADD moods mood[] DEFAULT '{busy}'"
register_cells
dsn=$(get_router_dsn 1)
[ -z "${CONTROL:-}" ] || dsn=$CELL_1_APP_DSN
expect_equal "class of the element" Mood "$("$PYTHON" - "$dsn" <<'PYTHON'
import sys, psycopg
from psycopg.types.enum import EnumInfo, register_enum
connection = psycopg.connect(sys.argv[1], autocommit=True)
register_enum(EnumInfo.fetch(connection, "mood"), connection)
with connection.cursor().copy("COPY (SELECT moods FROM proj WHERE id = 1) TO STDOUT (FORMAT binary)") as copy:
    copy.set_types(["mood[]"])
    print(type(list(copy.rows())[0][0][0]).__name__)
PYTHON
)"
finish_case
