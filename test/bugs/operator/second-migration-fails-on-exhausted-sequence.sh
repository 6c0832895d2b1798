#!/usr/bin/env bash
# Tenant 1 has moved. One `cellshift migrate` creates a sequence for each tenant, and the next one numbers the existing rows with it.
# Expected: both succeed. CONTROL=1 does both in one run.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../documented/helpers.bash"
migrate() { DATABASE_URL=$CELL_1_APP_DSN cellshift migrate -- sh -c 'psql -Xq -v ON_ERROR_STOP=1 "$DATABASE_URL" -c "$0"' "$1"; }
start_cluster
create_fixture
register_cells $'\nsequences:' 'public.invoice_{tenant}: tenant'
start_ready_move
run_cutover
creation="DO \$\$ DECLARE key int; BEGIN FOR key IN SELECT id FROM org LOOP EXECUTE 'CREATE SEQUENCE invoice_' || key; END LOOP; END \$\$;"
if ! is_control; then migrate "$creation" || exit; creation=; fi
migrate "$creation UPDATE proj SET n = nextval('invoice_' || org)" || record_failure "backfill"
finish_case
