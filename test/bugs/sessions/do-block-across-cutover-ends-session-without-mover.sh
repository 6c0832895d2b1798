#!/usr/bin/env bash
# A routed DO block that reads no global table and commits outlasts its tenant's cutover. The mover is killed after the cutover, and the DO block then ends.
# Expected: the block succeeds, or the client gets a retryable error. CONTROL=1 keeps the mover.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/global_fixture.bash"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
start_cluster
create_global_fixture
register_global_cells
start_ready_move
open_session holder "$CELL_1_APP_DSN"
run_in_session holder "SELECT FROM pg_advisory_lock(77)" >/dev/null
try_sql "$(get_router_dsn 1)" "DO 'BEGIN PERFORM FROM proj, pg_advisory_xact_lock_shared(77) WHERE org = 1; COMMIT; END'" >"$work_directory/result" &
reader_pid=$!
wait_until 30 has_result "$CELL_1_DSN" "SELECT count(*) FROM pg_locks WHERE objid = 77 AND NOT granted" 1 || exit
run_cutover
run_on_router "UPDATE proj SET n = 1 WHERE id = 1" || exit
is_control || stop_node mover-1 KILL
run_in_session holder "SELECT FROM pg_advisory_unlock(77)" >/dev/null
wait "$reader_pid"
expect_match "result of the DO block" '^(|ERROR:  40001)$' "$(cat "$work_directory/result")"
finish_case
