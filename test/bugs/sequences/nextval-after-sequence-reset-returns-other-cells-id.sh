#!/usr/bin/env bash
# The application resets a sequence on cell-2, and calls nextval itself before any insert into the table.
# Expected: nextval fails, or returns no ID of cell-1. CONTROL=1 omits the reset.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
start_cluster
create_fixture
run_on_cells "CREATE TABLE ticket(id bigserial PRIMARY KEY, org int NOT NULL)"
run_on_source "INSERT INTO ticket(org) VALUES (2), (2)" || exit
register_cells 2>/dev/null
reset_sql="ALTER SEQUENCE ticket_id_seq RESTART;"; is_control && reset_sql=
expect_match "value is an ID of cell-1" '^f$|2200H' "$(try_sql "$CELL_2_APP_DSN" "$reset_sql SELECT nextval('ticket_id_seq') IN (1, 2)")"
finish_case
