#!/usr/bin/env bash
# A move has a WAL budget of 64 MiB, and the cells have the limit that preflight requires. The controller and the mover are down, and tenant 2 writes 300 MB.
# Expected: the slot retains at most twice the budget after a checkpoint, and the move then finishes with every row.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
start_cluster --pg-setting max_slot_wal_keep_size=128MB
create_fixture
register_cells
start_ready_move --wal-budget 64MiB
stop_node controller-1 KILL
stop_node mover-1 KILL
run_on_source "UPDATE proj SET n = 7 WHERE id = 1" || exit
for _ in 1 2 3; do run_on_source "UPDATE proj SET body = repeat('x', 100000000) WHERE id = 3" "VACUUM proj" || exit; done
run_sql "$CELL_1_DSN" CHECKPOINT || exit
expect_equal "slots above 128 MiB" 0 "$(run_sql "$CELL_1_DSN" "SELECT count(*) FROM pg_replication_slots WHERE pg_current_wal_lsn() - restart_lsn > 128 << 20")"
restart_processes
run_cutover 120s
expect_equal_tables proj
finish_case
