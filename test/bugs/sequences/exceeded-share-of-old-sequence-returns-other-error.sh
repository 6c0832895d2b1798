#!/usr/bin/env bash
# cell-1 has run 3 * 2^30 transactions since it created a sequence, which then passes its share while the controller is down.
# Expected: the insert fails with 2200H. CONTROL=1 runs 2^30 transactions.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
. "$(dirname "$0")/../support/transaction_ids.bash"
start_cluster
create_fixture
run_on_cells "CREATE TABLE ticket(id serial PRIMARY KEY, org int NOT NULL)"
advance_transaction_id cell-1 "$CELL_1_DSN" $((${CONTROL:-0} ? 1 : 3))
register_cells
wait_until 60 run_on_source "INSERT INTO ticket(org) VALUES (1)" || exit
stop_node controller-1 KILL
run_sql "$CELL_1_DSN" "SELECT setval(sequence_name, last_value) FROM cellshift.sequence_share" >/dev/null || exit
expect_equal "error of the insert" "ERROR:  2200H" "$(try_sql "$CELL_1_APP_DSN" "INSERT INTO ticket(org) VALUES (1)")"
finish_case
