#!/usr/bin/env bash
# A planned switchover of cell-1 during a move: its primary stops cleanly, the standby is promoted, and the old primary returns as a standby.
# Expected (docs/recovery.md, "A slot ... is unused for 3 s: the coordinator drops it"): after the move's purge, no server of the cell has Cellshift's slot.
# CONTROL=1 switches over before the move.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
start_cluster --standbys 1
create_fixture
register_cells
demoted_dsn=$(get_server_dsn "$CELL_1_DSN" 1) promoted_dsn=$(get_server_dsn "$CELL_1_DSN" 2)
is_control || start_ready_move
stop_node cell-1 INT
has_result "$promoted_dsn" "SELECT pg_promote()" t || exit
install -m 600 -o "$(stat -c %u "$cluster_directory/cell-1/data")" /dev/null "$cluster_directory/cell-1/data/standby.signal" || exit
restart_processes
wait_until 30 has_result "$demoted_dsn" "SELECT status FROM pg_stat_wal_receiver" streaming || exit
is_control && start_ready_move
run_cutover
cellshift move purge 1 --timeout 60s >/dev/null 2>&1 || exit

wait_until 20 has_result "$demoted_dsn" "SELECT count(*) FROM pg_replication_slots" 0
expect_equal "slots on the demoted server" "" "$(run_sql "$demoted_dsn" "SELECT format('%s retains %s bytes and catalog_xmin %s',
  slot_name, pg_last_wal_replay_lsn() - restart_lsn, catalog_xmin) FROM pg_replication_slots")"
echo "on the primary: $(run_sql "$promoted_dsn" "SELECT format('the standby holds xmin %s, age %s', backend_xmin, age(backend_xmin)) FROM pg_stat_replication")"
finish_case
