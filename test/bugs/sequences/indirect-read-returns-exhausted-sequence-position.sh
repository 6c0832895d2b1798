#!/usr/bin/env bash
# Routed reads begin before a change of the owner, and read the tenant's sequence after it: by its name and with dynamic SQL at the cutover, and through a view at the revert.
# Each must return the position 1, or a retryable error. CONTROL=1 omits the cutover and the revert.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
start_cluster
create_fixture
run_on_cells "CREATE FUNCTION wait_for_unlock() RETURNS boolean LANGUAGE plpgsql AS
    'BEGIN WHILE EXISTS (SELECT FROM pg_locks WHERE objid = 4711) LOOP PERFORM pg_sleep(0.05); END LOOP; RETURN true; END';
  CREATE FUNCTION get_position(org int, OUT result bigint) LANGUAGE plpgsql AS \$\$BEGIN EXECUTE format('SELECT * FROM %I', 'ticket_' || org) INTO result; END\$\$"
run_on_source "CREATE SEQUENCE ticket_1; SELECT nextval('ticket_1')" >/dev/null || exit
register_cells $'\nsequences:' 'public.ticket_{tenant}: tenant'
start_ready_move

# check_reads OWNER_DSN MOVE_COMMAND QUERY... runs `cellshift move MOVE_COMMAND` while each QUERY waits on the owner.
check_reads() {
  local dsn=$1 command=$2 query index=0 reader_pids=(); shift 2
  open_session "$command" "$dsn"
  run_in_session "$command" "SELECT pg_advisory_lock(4711)" >/dev/null || exit
  # A router's summary of the cell's code can be 3 s old, and a request starts its refresh.
  for _ in {1..4}; do run_on_router "SELECT FROM org" || exit; sleep 1; done
  for query; do
    try_sql "$(get_router_dsn 1)" "$query WHERE (SELECT wait_for_unlock())" >"$work_directory/result-${#reader_pids[@]}" &
    reader_pids+=($!)
  done
  wait_until 60 has_result "$dsn" "SELECT count(*) FROM pg_stat_activity WHERE usename = 'app' AND wait_event = 'PgSleep'" $# || exit
  is_control || cellshift move "$command" 1 --timeout 60s >/dev/null 2>&1 || exit
  close_session "$command"; wait "${reader_pids[@]}"
  for query; do
    expect_match "$query" '^1$|40001' "$(cat "$work_directory/result-$index")"
    index=$((index + 1))
  done
}
check_reads "$CELL_1_APP_DSN" cutover "SELECT result FROM ticket_1 AS ticket(result)" "SELECT get_position(1)"
run_on_cells "CREATE VIEW last_ticket(result) AS SELECT last_value FROM pg_sequences WHERE sequencename = 'ticket_1'"
# A router learns of the view from the coordinator's analysis.
wait_until 60 has_result "$CELL_2_DSN" "SELECT starts_with(catalog_state, versions.code_version || ' ') FROM cellshift.code_summary, cellshift.catalog_version AS versions" t || exit
check_reads "$CELL_2_APP_DSN" revert "SELECT result FROM last_ticket"
finish_case
