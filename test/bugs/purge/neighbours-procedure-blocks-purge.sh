#!/usr/bin/env bash
# Tenant 2 runs a worker procedure through the router, which commits every 0.1 s and uses only its own rows.
# Expected: the audit and the purge of tenant 1 finish meanwhile. CONTROL=1 ends the procedure before the move.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
start_cluster
create_fixture
run_on_cells 'CREATE PROCEDURE run_worker() LANGUAGE plpgsql AS $$ BEGIN
  LOOP UPDATE proj SET n = 1 WHERE id = 3 AND body IS NULL; EXIT WHEN NOT FOUND; COMMIT; PERFORM pg_sleep(0.1); COMMIT; END LOOP; END $$'
register_cells
stop_worker() { run_on_source "UPDATE proj SET body = 'stop' WHERE id = 3"; }
run_sql "$(get_router_dsn 2)" "CALL run_worker()" &
wait_until 30 has_result "$CELL_1_APP_DSN" "SELECT n FROM proj WHERE id = 3" 1 || exit
is_control && stop_worker
start_ready_move
run_cutover
cellshift move purge 1 --timeout 40s >/dev/null
expect_equal "phase" done "$(get_move_field phase)"
stop_worker
finish_case
