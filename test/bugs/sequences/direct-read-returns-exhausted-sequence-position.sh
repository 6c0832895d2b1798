#!/usr/bin/env bash
# A direct read passes check_owner before the cutover, and reads the tenant's sequence with SELECT * after it.
# With the closing check of docs/direct-connections.md, the transaction must return the position 1, or end with a retryable error.
# CONTROL=1 omits the cutover.
. "$(dirname "$0")/../lib.sh"
start_cluster
create_fixture
# The loop stands for slow work. It lasts while another session holds the advisory lock 4711.
run_on_cells "CREATE FUNCTION get_last_ticket() RETURNS bigint LANGUAGE plpgsql AS 'DECLARE sequence_position bigint; BEGIN
  WHILE EXISTS (SELECT FROM pg_locks WHERE objid = 4711) LOOP PERFORM pg_sleep(0.05); END LOOP;
  SELECT * INTO sequence_position FROM ticket_1; RETURN sequence_position; END'"
run_on_source "CREATE SEQUENCE ticket_1; SELECT nextval('ticket_1')" >/dev/null || exit
register_cells $'\nsequences:' 'public.ticket_{tenant}: tenant'
start_ready_move

wait_for_row() {
  local deadline=$((SECONDS + 60))
  until [ "$(run_on_source "SELECT EXISTS (SELECT FROM $1)")" = t ]; do ((SECONDS < deadline)) || exit; sleep 0.05; done
}
run_on_source <<SQL >/dev/null &
SELECT pg_advisory_lock(4711);
\! until [ -e $work_directory/stop ]; do sleep 0.05; done
SQL
wait_for_row "pg_locks WHERE objid = 4711"
run_on_source '\set VERBOSITY sqlstate' BEGIN "SELECT get_last_ticket() FROM cellshift.check_owner('1')" \
  "SELECT FROM cellshift.check_owner('1')" COMMIT >"$work_directory/result" 2>&1 &
reader_pid=$!
wait_for_row "pg_stat_activity WHERE usename = 'app' AND wait_event = 'PgSleep'"
[ "${CONTROL:-}" = 1 ] || cellshift move cutover 1 --timeout 60s >/dev/null 2>&1
touch "$work_directory/stop"; wait "$reader_pid"
expect_equal "the position" 1 "$(tail -1 "$work_directory/result" | sed 's/^ERROR:  40001$/1/')"
[ "${CONTROL:-}" = 1 ] || require_phase moved
finish_case
