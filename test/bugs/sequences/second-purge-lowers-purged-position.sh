#!/usr/bin/env bash
# Tenants 1 and 3 have moved, and tenant 1 is purged. A fixture load sets a sequence to max(id). Tenant 3 is purged before the table's next insert.
# Expected: that insert gets no ID of tenant 1. CONTROL=1 omits the second purge.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
start_cluster
create_fixture
run_on_cells "CREATE TABLE ticket(id bigserial PRIMARY KEY, org int NOT NULL)"
run_on_source "INSERT INTO org VALUES (3)" || exit
register_cells
run_on_source "INSERT INTO ticket(org) VALUES (2), (1), (1), (1)" || exit
for tenant in 1 3; do cellshift move start $tenant --to cell-2 --wait --timeout 90s >/dev/null || exit; done
cellshift move purge 1 --timeout 90s >/dev/null || exit
expect_equal "result of the reset" "ERROR:  22003" "$(try_sql "$CELL_1_APP_DSN" "SELECT FROM setval('ticket_id_seq', (SELECT max(id) FROM ticket))")"
run_on_source "ALTER SEQUENCE ticket_id_seq RESTART" || exit
is_control || cellshift move purge 3 --timeout 90s >/dev/null || exit
new_id=$(run_sql "$(get_router_dsn 2)" "INSERT INTO ticket(org) VALUES (2) RETURNING id") || exit
expect_equal "rows on cell-2 with the new ID" 0 "$(run_on_target "SELECT count(*) FROM ticket WHERE id = $new_id")"
cellshift move start 1 --to cell-1 --wait --timeout 90s >/dev/null
expect_equal "owner after the return" cell-1 "$(get_owner_cell)"
finish_case
