#!/usr/bin/env bash
# A move without --cancel-writers-after is ready. A neighbour's transaction writes one row and stays open, while the cell writes more WAL than the budget.
# Expected: the slot is kept, and with it the verification. CONTROL=1 commits the transaction, and writes WAL slowly.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
start_cluster --pg-setting max_slot_wal_keep_size=128MB; create_fixture; register_cells
start_ready_move --wal-budget 64MiB
(echo "BEGIN; UPDATE proj SET n = 1 WHERE id = 3; ${CONTROL:+COMMIT;} SELECT 'written';"; until [ -e "$work_directory/stop" ]; do sleep 0.2; done) |
  psql -XqAt "$CELL_1_APP_DSN" >"$work_directory/neighbour" &
wait_until 60 grep -q written "$work_directory/neighbour" || exit
is_slot_dropped() { grep -q 'dropping a replication slot at its WAL budget' "$cluster_directory/controller-1.log"; }
for _ in {1..5}; do
  run_sql "$CELL_1_DSN" "SELECT pg_switch_wal() FROM pg_logical_emit_message(false, 'neighbour', '')" >/dev/null || exit
  if is_control; then sleep 5; fi
done
if wait_until 60 is_slot_dropped; then record_failure "slot was dropped: a neighbour's transaction has held it"; fi
finish_case
