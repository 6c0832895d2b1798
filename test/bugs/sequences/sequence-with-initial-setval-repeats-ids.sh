#!/usr/bin/env bash
# A migration creates a sequence, sets it to max(id), and makes it a column's default. Both cells insert a row before the controller's next check, which a pause delays.
# Expected: the cells issue different IDs. CONTROL=1 gives the position as the sequence's START.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
start_cluster
create_fixture
run_on_cells "CREATE TABLE invoice(id bigint PRIMARY KEY, org int NOT NULL)"
run_on_source "INSERT INTO invoice VALUES (100, 1), (101, 2)" || exit
register_cells
start_ready_move
run_cutover
create_sql="CREATE SEQUENCE invoice_id_seq OWNED BY invoice.id; SELECT setval('invoice_id_seq', max(id)) FROM invoice"
is_control && create_sql="CREATE SEQUENCE invoice_id_seq START 102 OWNED BY invoice.id"
pause_node controller-1
run_on_cells "SET cellshift.highest_id = 101; $create_sql; ALTER TABLE invoice ALTER id SET DEFAULT nextval('invoice_id_seq')" >/dev/null
resident_ids=$(run_on_source "INSERT INTO invoice(org) VALUES (2), (2)" "SELECT id FROM invoice WHERE org = 2") || exit
tenant_ids=$(run_on_target "INSERT INTO invoice(org) VALUES (1), (1)" "SELECT id FROM invoice WHERE org = 1") || exit
resume_node controller-1
expect_equal "IDs on both cells" "" "$(printf '%s\n' "$resident_ids" "$tenant_ids" | sort | uniq -d | xargs)"
finish_case
