#!/usr/bin/env bash
# The target applies a round slowly, as under overload, while a cutover is requested. A check constraint delays the mover until the script releases a lock.
# Expected: `waiting_for` gives a reason, and the move then completes.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
start_cluster
create_fixture
run_on_cells "CREATE FUNCTION delay_write(n int) RETURNS boolean LANGUAGE plpgsql AS 'BEGIN
    WHILE n = 1 AND NOT pg_try_advisory_xact_lock_shared(7) LOOP PERFORM pg_sleep(0.1); END LOOP; RETURN true; END';
  ALTER TABLE proj ADD CHECK (delay_write(n))"
register_cells
start_ready_move
open_session delay "$CELL_2_APP_DSN"
run_in_session delay "SELECT pg_advisory_lock(7)" >/dev/null
run_on_router "UPDATE proj SET n = 1 WHERE id = 1" || exit
wait_until 60 has_result "$CELL_2_DSN" "SELECT count(*) FROM pg_stat_activity WHERE wait_event = 'PgSleep'" 1 || exit
request_cutover
wait_until 40 is_waiting_for 'catch up'
expect_match "reason" 'catch up' "$(get_move_field waiting_for)"
close_session delay
run_cutover 120s
finish_case
