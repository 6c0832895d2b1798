#!/usr/bin/env bash
# During a move, a REPEATABLE READ transaction locks one table. Its next query string locks a second table, waits for a writer of it, and reads it.
# PostgreSQL takes the snapshot at the first query, after both locks. No cutover is involved.
# Expected: the read shows the writer's commit. SET TRANSACTION is accepted after LOCK.
# CONTROL=1 starts no move.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
start_cluster
create_fixture
register_cells
is_control || start_ready_move
sleep 1
# The router refuses these strings otherwise, because their guard must follow their first statement.
allow_edits="SET cellshift.edit_query_strings = on"
open_session writer "$(get_router_dsn 1)"
run_in_session writer "BEGIN; UPDATE proj SET n = 7 WHERE id = 1" || exit
try_sql "$(get_router_dsn 1)" "$allow_edits" "BEGIN ISOLATION LEVEL REPEATABLE READ" "LOCK org IN SHARE MODE" \
  "LOCK proj IN SHARE MODE; SELECT n FROM proj WHERE id = 1" COMMIT >"$work_directory/result" &
reader_pid=$!
wait_until 30 has_result "$CELL_1_DSN" "SELECT count(*) FROM pg_locks WHERE relation = 'proj'::regclass AND mode = 'ShareLock' AND NOT granted" 1 || exit
run_in_session writer COMMIT || exit
wait "$reader_pid"
expect_equal "value read under the table lock" 7 "$(cat "$work_directory/result")"
expect_equal "SET TRANSACTION after LOCK" 1 \
  "$(try_sql "$(get_router_dsn 1)" "$allow_edits" BEGIN "LOCK org IN SHARE MODE" "SET TRANSACTION ISOLATION LEVEL REPEATABLE READ; SELECT 1" COMMIT)"
close_session writer
finish_case
