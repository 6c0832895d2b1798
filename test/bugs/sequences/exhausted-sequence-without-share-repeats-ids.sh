#!/usr/bin/env bash
# An integer sequence with CYCLE has 3,647 values left on cell-1. A migration removes CYCLE, so both cells need their first shares.
# Expected: cell-2 issues no ID of cell-1. CONTROL=1 starts at 93%.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
start_cluster
create_fixture
run_on_cells "CREATE TABLE ticket(id serial PRIMARY KEY, org int NOT NULL); ALTER SEQUENCE ticket_id_seq CYCLE"
position=2147480000; is_control && position=2000000000
run_on_source "INSERT INTO ticket(org) VALUES (1), (1); SELECT setval('ticket_id_seq', $position)" >/dev/null || exit
run_on_target "INSERT INTO org VALUES (3); SELECT nextval('ticket_id_seq')" >/dev/null || exit
register_cells 2>/dev/null
has_share() { has_result "$1" "SELECT count(*) FROM cellshift.sequence_share" 1; }
has_share_or_warning() { has_share "$CELL_2_DSN" || grep -q "no unused range left" "$cluster_directory/controller-1.log"; }
run_on_source "ALTER SEQUENCE ticket_id_seq NO CYCLE" && wait_until 90 has_share "$CELL_1_DSN" || exit
run_on_target "ALTER SEQUENCE ticket_id_seq NO CYCLE" && wait_until 90 has_share_or_warning || exit
new_id=$(run_on_target "INSERT INTO ticket(org) VALUES (3) RETURNING id") || exit
expect_equal "rows of cell-1 with the new ID of cell-2" 0 "$(run_on_source "SELECT count(*) FROM ticket WHERE id = $new_id")"
finish_case
