#!/usr/bin/env bash
# Tenant 1 is moved and purged. A migration renames a sequence, and a fixture load then sets it to max(id).
# Expected: the neighbour's next insert gets no ID of tenant 1. CONTROL=1 omits the ALTER SEQUENCE.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
start_cluster
create_fixture
run_on_cells "CREATE TABLE ticket(id bigserial PRIMARY KEY, org int NOT NULL)"
register_cells
run_on_source "INSERT INTO ticket(org) VALUES (2), (1), (1), (1)" || exit
start_ready_move
run_cutover
cellshift move purge 1 --timeout 90s >/dev/null || exit
stop_node controller-1 KILL # The insert must precede the next periodic grant.
is_control || run_on_cells "ALTER SEQUENCE ticket_id_seq RENAME TO issue_id_seq"
expect_equal "result of the reset" "ERROR:  22003" "$(try_sql "$CELL_1_APP_DSN" "SELECT FROM setval(pg_get_serial_sequence('ticket', 'id'), (SELECT max(id) FROM ticket))")"
new_ids=$(run_on_source "INSERT INTO ticket(org) SELECT 2 FROM generate_series(1, 5) RETURNING id" | paste -sd,)
row_count=$(run_on_target "SELECT count(*) FROM ticket WHERE id IN ($new_ids)") || exit
expect_equal "rows on cell-2 with a new ID" 0 "$row_count"
finish_case
