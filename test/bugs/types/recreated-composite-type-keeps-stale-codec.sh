#!/usr/bin/env bash
# A migration drops a composite type and creates it with other attributes. PostgreSQL gives it a new OID, so asyncpg reads its definition again.
# A router gives it the previous number. Expected: an open connection stores each value in its own column. No tenant moves.
# CONTROL=1 connects to the cell directly.
. "$(dirname "$0")/../lib.sh"
start_cluster
create_fixture
run_on_cells "CREATE TYPE price AS (net int, tax int); ALTER TABLE proj ADD net int, ADD tax int"
register_cells
dsn=$(get_router_dsn 1)
[ -z "${CONTROL:-}" ] || dsn=$CELL_1_APP_DSN
"$PYTHON" - "$dsn" "$CELL_1_APP_DSN" "$CELL_2_APP_DSN" <<'PYTHON' || exit
import asyncio, sys, asyncpg
UPDATE_SQL = "UPDATE proj SET net = ($1::price).net, tax = ($1::price).tax WHERE id = %d"
async def run_case():
    connection = await asyncpg.connect(sys.argv[1])
    await connection.execute(UPDATE_SQL % 1, {"net": 100, "tax": 7})
    for cell_dsn in sys.argv[2:]:
        await (await asyncpg.connect(cell_dsn)).execute("DROP TYPE price; CREATE TYPE price AS (tax int, net int)")
    await connection.execute(UPDATE_SQL % 2, {"net": 100, "tax": 7})
asyncio.run(run_case())
PYTHON
expect_equal "net and tax" "100|7" "$(run_on_source "SELECT net, tax FROM proj WHERE id = 2")"
finish_case
