#!/usr/bin/env bash
# The application resets a sequence on cell-2 after an insert has begun.
# Expected: the insert fails, or returns no ID of cell-1. CONTROL=1 omits the reset.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
start_cluster
create_fixture
run_on_cells "CREATE TABLE ticket(id bigserial PRIMARY KEY, org int NOT NULL)"
run_on_source "INSERT INTO ticket(org) VALUES (2), (2)" || exit
register_cells 2>/dev/null
reset_sql="FROM setval('ticket_id_seq', 1)"; is_control && reset_sql=
run_on_target "INSERT INTO org VALUES (3)" || exit
expect_match "value is an ID of cell-1" '^f$|22003' "$(try_sql "$CELL_2_APP_DSN" "INSERT INTO ticket(org) SELECT 3 $reset_sql RETURNING id IN (1, 2)")"
finish_case
