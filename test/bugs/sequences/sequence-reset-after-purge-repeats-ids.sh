#!/usr/bin/env bash
# Tenant 1 has moved and is purged, so max(id) on cell-1 is in that cell's own share, but below the tenant's IDs. Tenant 2 resets the sequence to it, and runs COPY.
# Expected: the new ID is not one of tenant 1. CONTROL=1 omits the reset.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
start_cluster
create_fixture
run_on_cells "CREATE TABLE ticket(id bigserial PRIMARY KEY, org int NOT NULL)"
register_cells 2>/dev/null
wait_until 60 run_on_source "INSERT INTO ticket(org) VALUES (2), (1), (1)" || exit
start_ready_move
run_cutover
cellshift move purge 1 >/dev/null || exit
require_phase done
is_control || expect_equal "result of the reset" "ERROR:  22003" "$(try_sql "$CELL_1_APP_DSN" "SELECT FROM setval('ticket_id_seq', (SELECT max(id) FROM ticket))")"
echo 2 | run_on_source "COPY ticket(org) FROM STDIN" || exit
tenant_ids=$(run_on_router "SELECT array_agg(id) FROM ticket") || exit
expect_equal "rows on cell-1 with an ID of tenant 1" 0 "$(run_on_source "SELECT count(*) FROM ticket WHERE id = ANY ('$tenant_ids')")"
finish_case
