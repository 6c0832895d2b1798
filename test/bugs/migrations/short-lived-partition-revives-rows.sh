#!/usr/bin/env bash
# While the move is ready, the source creates a partition, writes a row to it, and drops it before the mover checks the catalog.
# A round in between copies the row to the target's default partition. Expected: the row is absent after the cutover. CONTROL=1 deletes the row first.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
. "$(dirname "$0")/../support/failpoints.bash"
start_cluster
create_fixture
run_on_cells "CREATE TABLE event(id bigint, org int NOT NULL, day int, PRIMARY KEY (id, day)) PARTITION BY RANGE (day); CREATE INDEX ON event(org);
  CREATE TABLE event_default PARTITION OF event DEFAULT"
register_cells
start_ready_move
arm_failpoint mover-1 catalog/skip-periodic-check enable

run_on_source "CREATE TABLE event_2 PARTITION OF event FOR VALUES FROM (2) TO (3); INSERT INTO event VALUES (1, 1, 2)" || exit
wait_until 60 has_result "$CELL_2_DSN" "SELECT count(*) FROM event" 1 || exit
if is_control; then run_on_source "DELETE FROM event_2" || exit; fi
run_on_source "DROP TABLE event_2" || exit
run_cutover
expect_equal "events after the cutover" 0 "$(run_on_router "SELECT count(*) FROM event")"
finish_case
