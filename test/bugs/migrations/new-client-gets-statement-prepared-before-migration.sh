#!/usr/bin/env bash
# An asyncpg connection serves tenants of two cells with SET cellshift.tenant. The application stops, a migration widens a varchar,
# gives a column a more precise domain and replaces an enum as Prisma, TypeORM and Alembic do, and the application starts again with new connections.
# Expected: as on PostgreSQL, statements that are prepared after the migration work.
# CONTROL=1 omits the application's run before the migration.
. "$(dirname "$0")/../lib.sh"
start_cluster
create_fixture
run_on_cells "CREATE TYPE state AS ENUM ('open', 'obsolete'); ALTER TABLE proj ADD state state DEFAULT 'open', ADD title varchar(10) DEFAULT 'title'"
run_on_cells "CREATE DOMAIN whole_amount AS numeric(10, 0); CREATE DOMAIN exact_amount AS numeric(12, 2); ALTER TABLE proj ADD price whole_amount"
run_on_target "INSERT INTO org VALUES (3); INSERT INTO proj(id, org) VALUES (30, 3)" || exit
register_cells
cat >"$work_directory/application.py" <<'PYTHON'
import asyncio, decimal, sys, asyncpg

async def run_requests(label, sql, *arguments):
    connection = await asyncpg.connect(sys.argv[1], server_settings={"cellshift.session_tenant": "on"})
    for tenant, project_id in (1, 1), (3, 30):
        await connection.execute(f"SET cellshift.tenant = '{tenant}'")
        results = []
        for _ in range(3):
            try:
                async with connection.transaction():
                    results.append(await connection.fetchval(sql, project_id, *arguments))
            except asyncpg.PostgresError as error:
                results.append(error.sqlstate)
                print(error, file=sys.stderr)
        print(label, tenant, *results)
    await connection.close()

asyncio.run(run_requests("read", "SELECT title FROM proj WHERE id = $1"))
asyncio.run(run_requests("write", "UPDATE proj SET state = $2 WHERE id = $1 RETURNING 'updated'", "open"))
asyncio.run(run_requests("price", "UPDATE proj SET price = $2 WHERE id = $1", decimal.Decimal("19.49")))
PYTHON
[ "${CONTROL:-}" = 1 ] || "$PYTHON" "$work_directory/application.py" "$ROUTER_1_DSN" >/dev/null || exit
DATABASE_URL=$CELL_1_APP_DSN cellshift migrate -- sh -c 'psql -Xq -v ON_ERROR_STOP=1 "$DATABASE_URL" -c "$0"' "
  ALTER TABLE proj ALTER title TYPE varchar(20), ALTER price TYPE exact_amount, ALTER state DROP DEFAULT;
  ALTER TYPE state RENAME TO state_old; CREATE TYPE state AS ENUM ('open', 'closed');
  ALTER TABLE proj ALTER state TYPE state USING state::text::state; DROP TYPE state_old" >/dev/null || exit
"$PYTHON" "$work_directory/application.py" "$ROUTER_1_DSN" >"$work_directory/results" || exit
for tenant in 1 3; do
  expect_equal "reads of tenant $tenant" "read $tenant title title title" "$(grep "^read $tenant" "$work_directory/results")"
  expect_equal "writes of tenant $tenant" "write $tenant updated updated updated" "$(grep "^write $tenant" "$work_directory/results")"
done
expect_equal "stored price of tenant 3" 19.49 "$(run_on_target "SELECT price FROM proj WHERE id = 30")"
finish_case
