#!/usr/bin/env bash
# A routed read of a new view over the tenant's sequence spans a cutover, before the router has the analysis of that view.
# Expected: it returns the position 1, or a retryable error.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
start_cluster; create_fixture
run_on_cells "CREATE FUNCTION wait_for_unlock() RETURNS boolean LANGUAGE plpgsql AS
  'BEGIN WHILE EXISTS (SELECT FROM pg_locks WHERE objid = 4711) LOOP PERFORM pg_sleep(0.05); END LOOP; RETURN true; END'"
run_on_source "CREATE SEQUENCE ticket_1; SELECT nextval('ticket_1')" >/dev/null || exit
register_cells $'\nsequences:' 'public.ticket_{tenant}: tenant'
start_ready_move
run_on_router "SELECT FROM org" || exit
open_session holder "$CELL_1_APP_DSN"
run_in_session holder "SELECT pg_advisory_lock(4711)" >/dev/null || exit
run_on_cells "CREATE VIEW last_ticket(result) AS SELECT last_value FROM pg_sequences WHERE sequencename = 'ticket_1'"
try_sql "$(get_router_dsn 1)" "SELECT result FROM last_ticket WHERE (SELECT wait_for_unlock())" >"$work_directory/result" &
reader_pid=$!
wait_until 60 has_result "$CELL_1_APP_DSN" "SELECT count(*) FROM pg_stat_activity WHERE usename = 'app' AND wait_event = 'PgSleep'" 1 || exit
run_cutover
close_session holder; wait "$reader_pid"
expect_match "position through the view" '^1$|40001' "$(cat "$work_directory/result")"
finish_case
