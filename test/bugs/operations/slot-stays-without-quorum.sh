#!/usr/bin/env bash
# The mover and two of three controllers, one of them the coordinator, stop during a move. The source then writes 1.5 times its WAL budget.
# Expected (docs/recovery.md): the remaining controller drops the slot. CONTROL=1 stops only the coordinator.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
start_cluster --controllers 3 --pg-setting max_slot_wal_keep_size=256MB; create_fixture; register_cells
cellshift settings set --wal-budget 128MiB >/dev/null || exit
start_ready_move
get_coordinator() { (cd "$cluster_directory" && grep -H 'became the coordinator' controller-*.log | sort -t: -k2 | tail -1 | cut -d. -f1); }
coordinator=$(get_coordinator); [ -n "$coordinator" ] || exit
stop_node "$coordinator" KILL; is_control || stop_node "controller-$((${coordinator#controller-} % 3 + 1))" KILL
stop_node mover-1 KILL
run_sql "$CELL_1_DSN" "SELECT count(pg_logical_emit_message(false, 'load', repeat('x', 1 << 20))) FROM generate_series(1, 192)" CHECKPOINT >/dev/null || exit
retained_sql="SELECT count(*) FROM pg_replication_slots WHERE pg_current_wal_lsn() - restart_lsn > 128 << 20"
wait_until 30 has_result "$CELL_1_DSN" "$retained_sql" 0
expect_equal "slots above the budget after 30 s" 0 "$(run_sql "$CELL_1_DSN" "$retained_sql")"
finish_case
