#!/usr/bin/env bash
# A tenant has moved under format version 2, and keeps inserting into a table without a key during a rolling upgrade.
# Expected: the reverse replication applies those rows, or explains their absence, and `move revert` succeeds.
# CONTROL=1 gives the table a primary key.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/earlier_release.bash"
use_release 0e62bd1
start_cluster
create_fixture
run_on_cells "CREATE TABLE event(org int NOT NULL, name text ${CONTROL:+PRIMARY KEY})"
run_on_source "INSERT INTO event VALUES (1, 'first')" || exit
register_cells
start_ready_move
run_cutover
start_writer "INSERT INTO event VALUES (1, clock_timestamp())"
has_replicated_events() { [ "$(run_on_source "SELECT count(*) > 40 FROM event")" = t ]; }
wait_until 60 has_replicated_events || exit

upgrade_process controller-1
wait_until 60 has_current_fence "$CELL_1_DSN" && wait_until 60 has_current_fence "$CELL_2_DSN" || exit
upgrade_process mover-1
has_audit_result() { cellshift move status 1 | grep -E 'copy audit +(passed|explained|failed)'; }
wait_until 60 has_audit_result || exit
stop_writer
cellshift move status 1 | grep -A2 'copy audit'
cellshift move revert 1 --timeout 60s >/dev/null
expect_equal "exit status of the revert" 0 $?
finish_case
