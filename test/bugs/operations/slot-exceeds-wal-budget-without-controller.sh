#!/usr/bin/env bash
# A move has a WAL budget of 64 MiB. Its controller and mover are down, and tenant 2 writes 300 MB.
# Expected: the move is refused, or the slot retains at most twice the budget after a checkpoint. Control: the controller keeps running.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
start_cluster
create_fixture
register_cells
start_move_or_accept_refusal --wal-budget 64MiB
is_control || stop_node controller-1 KILL
stop_node mover-1 KILL
for _ in 1 2 3; do run_on_source "UPDATE proj SET body = repeat('x', 100000000) WHERE id = 3" "VACUUM proj" || exit; done
sleep 10
run_sql "$CELL_1_DSN" CHECKPOINT || exit
retained_mib=$(run_sql "$CELL_1_DSN" "SELECT coalesce(max(pg_current_wal_lsn() - restart_lsn), 0)::bigint >> 20 FROM pg_replication_slots")
((retained_mib <= 128)) || record_failure "retained WAL: the slot retains $retained_mib MiB, with a budget of 64 MiB"
finish_case
