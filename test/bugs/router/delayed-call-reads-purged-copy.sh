#!/usr/bin/env bash
# A routed CALL of tenant 1 is delayed after its guard, as by a suspension of the router. The tenant is cut over and purged meanwhile.
# Expected: the call fails, or counts 2 projects, and the purge finishes after it. CONTROL=1 omits the delay.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
. "$(dirname "$0")/../support/ownership.bash"
start_cluster
create_fixture
run_on_cells 'CREATE PROCEDURE count_projects(INOUT row_count bigint) LANGUAGE plpgsql AS $$ BEGIN SELECT count(*) INTO row_count FROM proj WHERE org = 1; END $$'
start_proxy "$CELL_1_DSN" "CALL count_projects" "cd $work_directory; touch delayed; until [ -e resumed ] || [ -e stop ]; do sleep 0.1; done"
CELL_1_DSN=$proxy_dsn register_cells
start_ready_move
touch "$work_directory/armed"
is_control && touch "$work_directory/resumed"
open_session client "$(get_router_dsn 1)"
send_to_session client "CALL count_projects(NULL)"
wait_until 60 test -e "$work_directory/delayed" || exit
run_cutover
cellshift move purge 1 --timeout 20s >/dev/null 2>&1
touch "$work_directory/resumed"
expect_match "project count" '^(2|(ERROR|FATAL).*)$' "$(read_from_session client)"
cellshift move purge 1 --timeout 120s >/dev/null 2>&1
expect_equal "phase" done "$(get_move_field phase)"
finish_case
