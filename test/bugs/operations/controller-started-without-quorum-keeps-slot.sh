#!/usr/bin/env bash
# The mover and all three controllers stop during a move, and one controller starts again. The source then writes 1.5 times its WAL budget.
# Expected: that controller drops the slot. CONTROL=1 does not stop it.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
start_cluster --controllers 3 --pg-setting max_slot_wal_keep_size=256MB; create_fixture; register_cells
cellshift settings set --wal-budget 128MiB >/dev/null || exit
start_ready_move
mapfile -d '' -t command <"/proc/$(get_node_pid controller-1)/cmdline"
for name in mover-1 controller-2 controller-3; do stop_node "$name" KILL; done
if ! is_control; then
  stop_node controller-1 KILL
  (cd "$cluster_directory" && exec "${command[@]}") >"$work_directory/controller.log" 2>&1 &
  controller_pid=$!
  trap 'kill -KILL "$controller_pid"; report_result' EXIT
  wait_until 60 grep -qs "waiting for peers" "$work_directory/controller.log" || exit
fi
run_sql "$CELL_1_DSN" "SELECT count(pg_logical_emit_message(false, 'load', repeat('x', 1 << 20))) FROM generate_series(1, 192)" CHECKPOINT >/dev/null || exit
retained_sql="SELECT count(*) FROM pg_replication_slots WHERE pg_current_wal_lsn() - restart_lsn > 128 << 20"
wait_until 10 has_result "$CELL_1_DSN" "$retained_sql" 0
expect_equal "slots above the budget" 0 "$(run_sql "$CELL_1_DSN" "$retained_sql")"
finish_case
