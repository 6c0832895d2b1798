#!/usr/bin/env bash
# A standby that the DSN of the source omits does not stream during the whole move. Later, while the controller is down, it is promoted, and a stale direct connection writes tenant 1.
# Expected: the cutover waits, or the write is refused. Control: the standby keeps streaming.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
start_cluster --standbys 1 --replication async
create_fixture
standby_admin_dsn=$(get_server_dsn "$CELL_1_DSN" 2)
CELL_1_DSN=$(get_server_dsn "$CELL_1_DSN" 1)
register_cells
sleep 3
is_control || run_sql "$standby_admin_dsn" "ALTER SYSTEM SET primary_conninfo = ''" "SELECT FROM pg_reload_conf()" || exit
start_move_or_accept_refusal
run_cutover_or_accept_refusal
stop_node controller-1 KILL
stop_node cell-1 QUIT
run_sql "$standby_admin_dsn" "SELECT FROM pg_promote()" || exit
run_on_target "UPDATE proj SET n = 1 WHERE id = 1" || exit
expect_equal "write on the old cell" "ERROR:  40001" "$(try_sql "$CELL_1_APP_DSN" "BEGIN" "SELECT FROM cellshift.check_owner('1')" "UPDATE proj SET n = 2 WHERE id = 1" "COMMIT" | tail -1)"
finish_case
