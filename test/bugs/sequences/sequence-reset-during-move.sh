#!/usr/bin/env bash
# A sequence of the target is repeatedly set to a position outside its share, while the mover applies inserts into its table.
# Expected: the move completes with every row.
. "$(dirname "$0")/../lib.sh"
start_cluster
create_fixture
run_on_cells "CREATE TABLE ticket(id bigserial PRIMARY KEY, org int NOT NULL)"
register_cells
start_ready_move
for _ in {1..40}; do
  run_on_target "ALTER SEQUENCE ticket_id_seq NO MINVALUE RESTART 1" && run_on_source "INSERT INTO ticket(org) VALUES (1)" || exit
  sleep 0.1
done
run_cutover
expect_equal "rows on the target" 40 "$(run_on_target "SELECT count(*) FROM ticket")"
finish_case
