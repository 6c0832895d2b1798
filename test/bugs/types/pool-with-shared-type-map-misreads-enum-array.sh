#!/usr/bin/env bash
# A node-postgres pool looks up the OID of an enum array once, and registers its parser for all connections. Sequelize does exactly that by itself.
# The cells have equal schemas, and different OIDs. The tenant moves, and the pool opens another connection. Requires test/drivers/install.sh.
# Expected: the column is an array on both connections. A refusal of the move that names the type is also correct.
# CONTROL=1 omits the move.
. "$(dirname "$0")/../lib.sh"
export NODE_PATH=${NODE_PATH:-$(realpath "$(dirname "$0")/../../drivers/testdata/node_modules")}
node -e 'require("pg")' || exit
start_cluster
# The source has a longer history of migrations than the target.
run_on_source "CREATE TABLE obsolete(id int); DROP TABLE obsolete" || exit
create_fixture
run_on_cells "CREATE TYPE member_role AS ENUM ('admin', 'billing_admin'); ALTER TABLE proj ADD roles member_role[]"
run_on_source "UPDATE proj SET roles = '{billing_admin}' WHERE id = 1" || exit
register_cells
cellshift move plan 1 --to cell-2 >"$work_directory/plan" 2>&1 || { grep -q member_role "$work_directory/plan" && finish_case; exit; }
node - "$(get_router_dsn 1)" >"$work_directory/responses" <<'JAVASCRIPT' || exit
const { Pool, types } = require("pg")
const textArrayOID = 1009
const pool = new Pool({ connectionString: process.argv[2], maxUses: 2 })
async function printRoles() {
  const { roles } = (await pool.query("SELECT roles FROM proj WHERE id = 1")).rows[0]
  console.log(`${JSON.stringify(roles)} is_admin=${roles.includes("admin")}`)
}
async function runRequests() {
  const { typarray } = (await pool.query("SELECT typarray FROM pg_type WHERE typname = 'member_role'")).rows[0]
  types.setTypeParser(typarray, types.getTypeParser(textArrayOID))
  await printRoles()
  if (process.env.CONTROL !== "1") require("child_process").execSync("cellshift move start 1 --to cell-2 --wait", { stdio: "ignore" })
  await printRoles()
}
runRequests().finally(() => pool.end())
JAVASCRIPT
expect_equal "response after the move" "$(sed -n 1p "$work_directory/responses")" "$(sed -n 2p "$work_directory/responses")"
finish_case
