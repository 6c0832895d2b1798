#!/usr/bin/env bash
# Tenant 1 is moving back to cell-1. A migration creates one sequence per row of org: on cell-1 before the cutover, and on cell-2 after it.
# Expected: the cutover waits, or the tenant can use its sequence. CONTROL=1 migrates both cells before the cutover.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../documented/helpers.bash"
start_cluster
create_fixture
register_cells $'\nsequences:' 'public.invoice_{tenant}: tenant'
migration_sql="DO \$\$ DECLARE tenant_key int; BEGIN FOR tenant_key IN SELECT id FROM org LOOP EXECUTE format('CREATE SEQUENCE invoice_%s', tenant_key); END LOOP; END \$\$"
start_ready_move
run_cutover
cellshift move start 1 --to cell-1 --cutover manual >/dev/null || exit
require_phase ready
run_on_source "$migration_sql" || exit
if is_control; then
  run_on_target "$migration_sql" || exit
  run_cutover
else
  cellshift move cutover 1 --timeout 30s >/dev/null 2>&1
  wait_until 30 run_on_target "$migration_sql" || exit
  require_phase moved
fi
expect_equal "number on the owner" 1 "$(try_sql "$(get_router_dsn 1)" "SELECT nextval('invoice_1')")"
finish_case
