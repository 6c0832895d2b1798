#!/usr/bin/env bash
# A move has a WAL budget of 16 MiB, and the controller runs. One transaction of tenant 2 writes 20 MiB, and reads the slot's retained WAL after each 128 KiB.
# Expected: the slot never retains more than the budget. Control: the transaction sleeps for 200 ms after each write.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
start_cluster --pg-setting max_slot_wal_keep_size=32MB
create_fixture
register_cells
start_ready_move --wal-budget 16MiB
budget_bytes=$((16 << 20)) delay_seconds=0 attempt_count=16; is_control && delay_seconds=0.2 attempt_count=1
# The controller's check can come in time by chance, so the burst is repeated with the next slot. The last eight begin with one record of 20 MiB.
for attempt_index in $(seq $attempt_count); do
  wait_until 60 has_result "$CELL_1_DSN" "SELECT count(*) > 0 FROM pg_replication_slots WHERE active AND confirmed_flush_lsn IS NOT NULL" t || exit
  peak_bytes=$(run_on_source "DO \$\$ DECLARE peak_bytes numeric := 0; BEGIN
      FOR write_index IN 1..160 LOOP
        PERFORM pg_logical_emit_message(true, 'burst', repeat('x', 20 << 20)) WHERE $attempt_index > 8 AND write_index = 1;
        UPDATE proj SET body = repeat('x', 131072) WHERE id = 3;
        SELECT greatest(peak_bytes, max(pg_current_wal_insert_lsn() - restart_lsn)) INTO peak_bytes FROM pg_replication_slots;
        PERFORM pg_sleep($delay_seconds);
      END LOOP;
      PERFORM set_config('test.peak_bytes', peak_bytes::text, false);
    END \$\$" "SHOW test.peak_bytes") || exit
  echo "peak: $peak_bytes bytes"
  ((peak_bytes <= budget_bytes)) || { record_failure "retained WAL: the slot retained $peak_bytes bytes, with a budget of $budget_bytes"; break; }
done
finish_case
