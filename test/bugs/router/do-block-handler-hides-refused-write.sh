#!/usr/bin/env bash
# After the cutover, a stale direct connection inserts a row inside a DO block with a handler for OTHERS. The block is
# the body of an SQL function, or is an escape string whose line breaks are written as \n.
# Expected: the client gets an error, or the owner has the row.
# CONTROL=1 sends the same blocks as dollar-quoted statements.
. "$(dirname "$0")/../lib.sh"
format_block() { echo "BEGIN INSERT INTO proj(id, org) VALUES ($1, 1);$2EXCEPTION$2WHEN OTHERS THEN NULL; END"; }
function_sql="SELECT add_project()" escaped_sql="DO E'$(format_block 11 '\n')'"
if [ "${CONTROL:-}" = 1 ]; then
  function_sql="DO \$\$ $(format_block 10 ' ') \$\$" escaped_sql="DO \$\$ $(format_block 11 $'\n') \$\$"
fi
start_cluster
create_fixture
run_on_cells "CREATE FUNCTION add_project() RETURNS void LANGUAGE sql AS \$body\$ DO \$\$ $(format_block 10 ' ') \$\$ \$body\$"
register_cells
start_ready_move
run_cutover
# check_write LABEL ID SQL
check_write() {
  local acknowledged_count=0
  run_on_source "$3" >/dev/null 2>&1 && acknowledged_count=1
  expect_equal "rows on the owner after $1" "$acknowledged_count" "$(run_on_router "SELECT count(*) FROM proj WHERE id = $2")"
}
check_write "a DO block in an SQL function" 10 "$function_sql"
check_write "a DO block in an escape string" 11 "$escaped_sql"
finish_case
