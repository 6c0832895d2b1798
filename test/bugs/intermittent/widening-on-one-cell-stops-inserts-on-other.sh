#!/usr/bin/env bash
# A migration converts an integer key and its sequence to bigint, one cell after the other. Cell-1 has finished, and gets its next share, before cell-2 starts.
# Expected: cell-2, which has used 4% of the integer range, can issue 20 million more IDs. CONTROL=1 does not convert the key.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
start_cluster
create_fixture
run_on_cells "CREATE TABLE ticket(id serial PRIMARY KEY, org int NOT NULL)"
run_on_target "INSERT INTO org VALUES (3)" || exit
register_cells 2>/dev/null
is_control || run_on_source "ALTER TABLE ticket ALTER id TYPE bigint; ALTER SEQUENCE ticket_id_seq AS bigint" || exit
# setval stands for the inserts of a busy cell, and stays inside each share.
has_reached() { (($(run_sql "$1" "SELECT setval(seqrelid, least(seqmax, greatest($2, seqmin))) FROM pg_sequence WHERE seqrelid = 'ticket_id_seq'::regclass") >= $2)); }
start_id=$(run_on_source "INSERT INTO ticket(org) VALUES (1) RETURNING id") || exit
wait_until 25 has_reached "$CELL_1_APP_DSN" $((start_id + 9000000)) || exit
sleep 12
wait_until 25 has_reached "$CELL_1_APP_DSN" $((start_id + 40000000)) || exit
run_sql "$CELL_1_DSN" "SELECT first_value, last_value FROM cellshift.sequence_share"
start_id=$(run_on_target "INSERT INTO ticket(org) VALUES (3) RETURNING id") || exit
wait_until 25 has_reached "$CELL_2_APP_DSN" $((start_id + 20000000)) ||
  record_failure "IDs of cell-2: they end at $(run_on_target "SELECT last_value FROM ticket_id_seq"), from $start_id: $(try_sql "$(get_router_dsn 3)" "INSERT INTO ticket(org) VALUES (3) RETURNING id")"
finish_case
