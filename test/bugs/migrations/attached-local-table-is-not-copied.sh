#!/usr/bin/env bash
# A load fills the `local` table staging on the source. While the move of tenant 1 is ready, both cells rename that table and attach it as a partition of event.
# Expected: the move notices the new partition, and the tenant has its 101 events after the cutover. CONTROL=1 gives staging no `local` rule.
. "$(dirname "$0")/../lib.sh"
start_cluster
create_fixture
run_on_cells "CREATE TABLE event(id bigint, org int NOT NULL, day int, PRIMARY KEY (id, day)) PARTITION BY RANGE (day); CREATE INDEX ON event(org);
  CREATE TABLE event_1 PARTITION OF event FOR VALUES FROM (1) TO (2); CREATE TABLE staging(LIKE event INCLUDING ALL)"
run_on_source "INSERT INTO event VALUES (1, 1, 1); INSERT INTO staging SELECT id, 1, 2 FROM generate_series(2, 101) id" || exit
if [ "${CONTROL:-0}" = 1 ]; then register_cells; else register_cells 'public.staging: local'; fi
start_ready_move
run_on_cells "ALTER TABLE staging RENAME TO event_2; ALTER TABLE event ATTACH PARTITION event_2 FOR VALUES FROM (2) TO (3)"
expect_equal "events before the cutover" 101 "$(run_on_router "SELECT count(*) FROM event")"
run_cutover
expect_equal "events after the cutover" 101 "$(run_on_router "SELECT count(*) FROM event")"
finish_case
