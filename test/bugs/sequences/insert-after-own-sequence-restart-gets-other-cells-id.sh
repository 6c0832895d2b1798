#!/usr/bin/env bash
# A transaction on cell-2 restarts a table's sequence and inserts a row. The sequence's start value is the ID of a row on cell-1.
# Expected: the transaction fails on the cell's own row, or its row gets no ID of cell-1. CONTROL=1 omits the restart.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
start_cluster
create_fixture
run_on_cells "CREATE TABLE ticket(id bigserial PRIMARY KEY, org int NOT NULL)"
run_on_source "INSERT INTO ticket(org) VALUES (2)" && run_on_target "INSERT INTO org VALUES (3)" || exit
register_cells
insert_sql="INSERT INTO ticket(org) VALUES (3)"
wait_until 60 has_result "$(get_router_dsn 3)" "$insert_sql" "" || exit
restart_sql="ALTER SEQUENCE ticket_id_seq RESTART;"; is_control && restart_sql=
expect_match "result of the transaction" '^$|23505' "$(try_sql "$CELL_2_APP_DSN" "BEGIN; $restart_sql $insert_sql; COMMIT")"
source_ids=$(run_on_source "SELECT array_agg(id) FROM ticket") || exit
duplicate_count=$(run_on_target "SELECT count(*) FROM ticket WHERE id = ANY ('$source_ids')") || exit
expect_equal "rows on cell-2 with an ID of cell-1" 0 "$duplicate_count"
finish_case
