#!/usr/bin/env bash
# An asynchronous standby in the target's DSN stops answering before the move. The move and the purge succeed. The target's primary then crashes, and that standby returns and is promoted.
# Expected: the cutover or the purge waits, so a cell still has the tenant's rows, which are older than the move and were on both servers of the source. Control: the standby keeps running.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
start_cluster --standbys 1 --replication async --pg-setting wal_sender_timeout=10s
create_fixture
register_cells
sleep 3
if ! is_control; then
  pause_node cell-2-standby-1
  wait_until 30 has_result "$CELL_2_DSN" "SELECT count(*) FROM pg_stat_replication" 0 || exit
fi
start_move_or_accept_refusal
run_cutover_or_accept_refusal
cellshift move purge 1 --timeout 60s >/dev/null 2>&1 || { echo "the purge waits: $(get_move_field waiting_for)"; is_control && exit; finish_case; }
echo "phase $(get_move_field phase), warnings $(get_move_field warnings)"
stop_node cell-2 QUIT
is_control || resume_node cell-2-standby-1
run_sql "$(get_server_dsn "$CELL_2_DSN" 2)" "SELECT FROM pg_promote()" || exit
query="SELECT count(*) FROM proj WHERE org = 1"
source_count=$(run_on_source "$query") && target_count=$(run_on_target "$query") || exit
expect_equal "projects of tenant 1 on both cells" 2 $((source_count + target_count))
finish_case
