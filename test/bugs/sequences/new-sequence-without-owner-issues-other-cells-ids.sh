#!/usr/bin/env bash
# On cell-2, a migration gives a column a new sequence without OWNED BY, sets it back and inserts a row.
# Expected: the insert fails, or gets no ID of cell-1. CONTROL=1 adds OWNED BY.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
start_cluster
create_fixture
run_on_cells "CREATE TABLE ticket(id bigserial PRIMARY KEY, org int NOT NULL)"
run_on_source "INSERT INTO ticket(org) VALUES (2), (2)" || exit
register_cells 2>/dev/null
run_on_target "INSERT INTO org VALUES (3)" || exit
owner_clause=; is_control && owner_clause="OWNED BY ticket.id"
expect_match "value is an ID of cell-1" '^f$|22003' "$(try_sql "$CELL_2_APP_DSN" "ALTER TABLE ticket ALTER id DROP DEFAULT; DROP SEQUENCE ticket_id_seq; CREATE SEQUENCE ticket_number $owner_clause;
  ALTER TABLE ticket ALTER id SET DEFAULT nextval('ticket_number'); SELECT FROM setval('ticket_number', 1); INSERT INTO ticket(org) VALUES (3) RETURNING id IN (1, 2)")"
finish_case
