#!/usr/bin/env bash
# An asynchronous standby of the target stops answering when the move is ready. After the cutover, the target's primary crashes, and that standby returns and is promoted.
# Expected: the tenant is served within 30 s, or after `move abort` or `move revert`. Control: the standby keeps running.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
start_cluster --standbys 1 --replication async --pg-setting wal_sender_timeout=10s
create_fixture
register_cells
start_ready_move
if ! is_control; then
  pause_node cell-2-standby-1
  wait_until 30 has_result "$CELL_2_DSN" "SELECT count(*) FROM pg_stat_replication WHERE application_name = 'cell-2-standby-1'" 0 || exit
fi
run_on_router "UPDATE proj SET n = 1 WHERE id = 1" || exit
run_cutover_or_accept_refusal
stop_node cell-2 QUIT
is_control || resume_node cell-2-standby-1
run_sql "$(get_server_dsn "$CELL_2_DSN" 2)" "SELECT FROM pg_promote()" || exit
query="SELECT n FROM proj WHERE id = 1"
if ! wait_until 30 has_result "$(get_router_dsn 1)" "$query" 1; then
  echo "phase $(get_move_field phase): $(get_move_field waiting_for)"
  cellshift move abort 1 --timeout 20s >/dev/null || cellshift move revert 1 --timeout 40s >/dev/null
  echo "phase $(get_move_field phase): $(get_move_field waiting_for)"
fi
expect_equal "read of tenant 1" 1 "$(try_sql "$(get_router_dsn 1)" "$query")"
finish_case
