#!/usr/bin/env bash
# Tenant 1 starts a write transaction of 6 s every 3 s. The operator requests the cutover with default settings.
# Expected: the move ends within 150 s, as moved or as failed with a reason. Control: the transactions take 50 ms.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
start_cluster
create_fixture
register_cells
start_ready_move
duration_seconds=6; is_control && duration_seconds=0.05
(for ((note_id = 1; ; note_id++)); do
  [ -e "$work_directory/stop" ] && break
  run_on_router "BEGIN" "INSERT INTO note VALUES ($note_id, 1)" "SELECT pg_sleep($duration_seconds)" "COMMIT" >/dev/null 2>&1 &
  sleep 3
done; wait) &
sleep 4
request_lasting_cutover 1 150s >/dev/null 2>&1
echo "waiting for: $(get_move_field waiting_for)"
expect_match "phase" '^(moved|failed)$' "$(get_move_field phase)"
finish_case
