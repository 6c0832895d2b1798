#!/usr/bin/env bash
# A BEGIN READ ONLY transaction with cellshift.standby_reads=on has returned a row from cell-1's standby. Its second query runs while the tenant cuts over.
# Expected: the query succeeds or fails with an ERROR, and the session continues after a rollback.
# CONTROL=1 runs the transaction on the primary.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
start_cluster --standbys 1
create_fixture
register_cells
start_ready_move
standby_reads=on server_index=2 expected_recovery=t
is_control && standby_reads=off server_index=1 expected_recovery=f
open_session reader "$(get_router_dsn 1)&options=-c%20cellshift.standby_reads%3D$standby_reads"
begin_transaction() { [ "$(run_in_session reader "ROLLBACK; BEGIN READ ONLY; SELECT pg_is_in_recovery()" | tail -1)" = $expected_recovery ]; }
wait_until 30 begin_transaction || exit
send_to_session reader "SELECT path FROM proj, pg_sleep(25) WHERE id = 1"
is_query_running() { has_result "$(get_server_dsn "$CELL_1_DSN" $server_index)" "SELECT count(*) FROM pg_stat_activity WHERE wait_event = 'PgSleep' AND usename = 'app'" 1; }
wait_until 10 is_query_running || exit
run_cutover
is_control || is_query_running || exit
read_from_session reader
grep -q 'connection to server' "$work_directory/reader.output" && { record_failure "the router has closed the session"; finish_case; }
expect_equal "next query of the session" a "$(run_in_session reader "ROLLBACK; SELECT path FROM proj WHERE id = 1")"
finish_case
