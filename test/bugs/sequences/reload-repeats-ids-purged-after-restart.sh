#!/usr/bin/env bash
# Tenant 1 has moved. A sequence is restarted before the purge, and its table is reloaded after it.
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
# The reload must precede the next periodic grant, and the purge needs the controller.
run_sql "$CELL_1_DSN" "ALTER TABLE cellshift.sequence_share ADD CHECK (false) NOT VALID" || exit
is_control || run_on_source "ALTER SEQUENCE ticket_id_seq RESTART" || exit
cellshift move purge 1 --timeout 90s >/dev/null || exit
new_ids=$(run_on_source "TRUNCATE ticket RESTART IDENTITY; INSERT INTO ticket(org) SELECT 2 FROM generate_series(1, 5) RETURNING id" | paste -sd,)
row_count=$(run_on_target "SELECT count(*) FROM ticket WHERE id IN ($new_ids)") || exit
expect_equal "rows on cell-2 with a new ID" 0 "$row_count"
finish_case
