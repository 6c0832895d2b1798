#!/usr/bin/env bash
# Tenant 1 is moving back to cell-1. A migration creates one sequence per row of org: on cell-1 before the cutover, and again there after it.
# Expected: the first is refused, so the cutover drops nothing, and the tenant can use its sequence.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
start_cluster
create_fixture
register_cells $'\nsequences:' 'public.invoice_{tenant}: tenant'
migration_sql="DO \$\$ DECLARE tenant_key int; BEGIN FOR tenant_key IN SELECT id FROM org LOOP EXECUTE format('CREATE SEQUENCE invoice_%s', tenant_key); END LOOP; END \$\$"
start_ready_move
run_cutover
cellshift move start 1 --to cell-1 --cutover manual >/dev/null || exit
require_phase ready
expect_equal "migration before the cutover" "ERROR:  40001" "$(try_sql "$CELL_1_APP_DSN" "$migration_sql")"
run_cutover
wait_until 30 run_on_source "$migration_sql" || exit
expect_equal "number on the owner" 1 "$(try_sql "$(get_router_dsn 1)" "SELECT nextval('invoice_1')")"
finish_case
