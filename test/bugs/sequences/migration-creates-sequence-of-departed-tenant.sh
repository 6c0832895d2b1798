#!/usr/bin/env bash
# Tenant 1 has moved, its reverse replication has ended, and its old copy is not purged. A migration creates one sequence per row of org, on each cell.
# Expected: cell-1 refuses it, with or without `cellshift migrate`. After the purge it succeeds, and cell-1 issues no number of tenant 1.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
start_cluster
create_fixture
register_cells $'\nsequences:' 'public.invoice_{tenant}: tenant' 'public.order_{tenant}: tenant'
format_migration() { echo "DO \$\$ DECLARE tenant_key int; BEGIN FOR tenant_key IN SELECT id FROM org LOOP EXECUTE format('CREATE SEQUENCE $1_%s', tenant_key); END LOOP; END \$\$"; }
start_ready_move --no-reverse
run_cutover
wait_until 60 has_result "$CELL_2_DSN" "SELECT state FROM cellshift.ownership WHERE tenant = '1'" active || exit
wait_until 60 has_result "$CELL_1_DSN" "SELECT state FROM cellshift.ownership WHERE tenant = '1'" sealed || exit
migrate() { DATABASE_URL=$CELL_1_APP_DSN cellshift migrate -- sh -c 'psql -Xq -v ON_ERROR_STOP=1 "$DATABASE_URL" -c "$0"' "$(format_migration order)"; }
expect_equal "migration on cell-1" "ERROR:  40001" "$(try_sql "$CELL_1_APP_DSN" "$(format_migration invoice)")"
expect_match "refusal of cellshift migrate" "sequence public.order_1 of tenant 1.*cellshift move purge 1" "$(migrate 2>&1 | xargs -d '\n')"
{ cellshift migrate --end && cellshift move purge 1; } >/dev/null || exit
require_phase done
migrate
expect_equal "exit status of cellshift migrate" 0 $?
expect_equal "number on the owner" 1 "$(run_on_router "SELECT nextval('order_1')")"
expect_match "number on the old cell" ERROR "$(try_sql "$CELL_1_APP_DSN" "SELECT nextval('order_1')")"
finish_case
