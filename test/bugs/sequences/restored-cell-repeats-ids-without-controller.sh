#!/usr/bin/env bash
# After a copy of cell-1's files, tenant 1 inserts rows and moves to cell-2. While the controller is down, cell-1 is restored from the copy, and a direct client calls nextval.
# Expected: nextval fails, or returns no ID of tenant 1. CONTROL=1 copies the files after the insertion.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
. "$(dirname "$0")/../support/restored_cell.bash"
start_cluster
create_fixture
run_on_cells "CREATE TABLE ticket(id bigserial PRIMARY KEY, org int NOT NULL)"
register_cells
insert_tickets() { run_on_router "INSERT INTO ticket(org) SELECT 1 FROM generate_series(1, 100)" 2>/dev/null; }
is_control || copy_cell_files cell-1
wait_until 60 insert_tickets || exit
is_control && copy_cell_files cell-1
start_ready_move
run_cutover
tenant_ids=$(run_on_router "SELECT array_agg(id) FROM ticket") || exit
stop_node controller-1 KILL
stop_node mover-1 KILL
restore_cell_files cell-1 "$CELL_1_DSN"
# Each refused attempt of insert_tickets has skipped up to 100 values, and there were at most 600.
expect_match "IDs of tenant 1 that cell-1 issues again" '^0$|2200H|40001' \
  "$(try_sql "$CELL_1_APP_DSN" "SELECT count(*) FROM generate_series(1, 61000) WHERE nextval('ticket_id_seq') = ANY ('$tenant_ids')")"
finish_case
