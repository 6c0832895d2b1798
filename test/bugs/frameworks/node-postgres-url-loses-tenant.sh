#!/usr/bin/env bash
# node-postgres gets a URL with the database app%401, encoded as in docs/applications.md. It sends that name without decoding it.
# The router has --default-cell. Tenant 1 has moved and has been purged. Requires test/drivers/install.sh.
# Expected: the client reads and updates the rows of tenant 1, or gets an error.
# CONTROL=1 writes the database as app@1.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
export NODE_PATH=${NODE_PATH:-$(realpath "$(dirname "$0")/../../drivers/testdata/node_modules")}
node -e 'require("pg")' || exit
start_cluster
create_fixture
register_cells
{ cellshift move start 1 --to cell-2 --wait --timeout 60s && cellshift move purge 1; } >/dev/null || exit
start_extra_router --default-cell cell-1
url=$(get_router_dsn 1)
is_control && url=${url/\%40/@}
result=$(node - "$url" <<'JAVASCRIPT'
const client = new (require("pg").Client)({ connectionString: process.argv[2] })
async function countRows() {
  await client.connect()
  return `${(await client.query("SELECT FROM proj WHERE org = 1")).rowCount} ${(await client.query("UPDATE proj SET n = 1 WHERE org = 1")).rowCount}`
}
countRows().then(console.log, (error) => console.log(error.severity ? "refused" : error.message)).finally(() => client.end())
JAVASCRIPT
) || exit
[ "$result" = refused ] || expect_equal "selected and updated rows" "2 2" "$result"
finish_case
