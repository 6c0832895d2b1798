#!/usr/bin/env bash
# asyncpg connections serve tenants of two cells with SET cellshift.tenant.
# 1. A migration renames the enum value 'active' and adds a new one with that label. A connection that is opened afterwards writes 'active'.
# 2. It also changes a column from citext to hstore. A connection that has prepared a query of it earlier then uses another backend.
# Expected: as on PostgreSQL, 'active' is stored, and the query gets 0A000, after which asyncpg prepares it again.
# CONTROL=1 prepares no statement before the migration.
. "$(dirname "$0")/../lib.sh"
start_cluster
create_fixture
run_on_cells "CREATE EXTENSION hstore; CREATE EXTENSION citext; CREATE TYPE state AS ENUM ('active'); ALTER TABLE proj ADD state state, ADD labels citext DEFAULT 'a=>1'"
run_on_target "INSERT INTO org VALUES (3); INSERT INTO proj(id, org) VALUES (30, 3)" || exit
register_cells
"$PYTHON" - "$ROUTER_1_DSN" "$CELL_1_APP_DSN" "$CELL_2_APP_DSN" >"$work_directory/result" <<'PYTHON' || exit
import asyncio, os, sys, asyncpg
UPDATE_SQL, SELECT_SQL = "UPDATE proj SET state = 'active' WHERE id = $1", "SELECT labels FROM proj WHERE id = $1"

async def open_connection():
    connection = await asyncpg.connect(sys.argv[1], server_settings={"cellshift.session_tenant": "on"})
    await connection.set_builtin_type_codec("hstore", codec_name="pg_contrib.hstore")
    return connection

async def run_statement(connection, tenant, sql):
    await connection.execute(f"SET cellshift.tenant = '{tenant}'")
    return await connection.fetchval(sql, {1: 1, 3: 30}[tenant])

async def update_projects():
    connection = await open_connection()
    for tenant in 1, 3:
        await run_statement(connection, tenant, UPDATE_SQL)
    await connection.close()

async def migrate_cells(sql):
    for dsn in sys.argv[2:]:
        connection = await asyncpg.connect(dsn)
        await connection.execute(sql)
        await connection.close()

async def run_case(is_control):
    if not is_control:
        await update_projects()
    await migrate_cells("ALTER TYPE state RENAME VALUE 'active' TO 'legacy'; ALTER TYPE state ADD VALUE 'active'")
    await update_projects()
    connection = await open_connection()
    if not is_control:
        await run_statement(connection, 1, SELECT_SQL)
    await migrate_cells("ALTER TABLE proj ALTER labels DROP DEFAULT, ALTER labels TYPE hstore USING labels::text::hstore")
    print(repr(await run_statement(connection, 3, SELECT_SQL)))

asyncio.run(run_case(os.environ.get("CONTROL") == "1"))
PYTHON
expect_equal "stored state" active "$(run_on_target "SELECT state FROM proj WHERE id = 30")"
expect_equal "value after the change of type" "{'a': '1'}" "$(cat "$work_directory/result")"
finish_case
