#!/usr/bin/env bash
# The only controller and the only mover die between the seal and the commit. A router runs, but the tenant has only direct clients.
# Expected: the source accepts their writes again within 20 s. CONTROL=1 also sends writes through the router.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/ownership.bash"
start_cluster
create_fixture
# The mover is only suspended at first, so that its connection stays open until the source has committed the seal.
start_proxy "$CELL_1_DSN" 'cellshift.seal(' "kill -STOP $(get_pid mover-1); kill -KILL $(get_pid controller-1)"
CELL_1_DSN=$proxy_dsn
register_cells
cellshift settings set --max-pause 5s >/dev/null || exit
start_ready_move
write="UPDATE proj SET n = 1 WHERE id = 1 RETURNING n"
is_control && { run_on_router "$write" >/dev/null || exit; }
touch "$work_directory/armed"
request_lasting_cutover 1 1s >/dev/null 2>&1
wait_until 60 test -e "$work_directory/triggered" || exit
is_sealed() { [ "$(run_sql "$CELL_1_DSN" "SELECT state FROM cellshift.status WHERE tenant = '1'")" = sealed ]; }
wait_until 20 is_sealed
seal_status=$?
stop_process mover-1 KILL
((seal_status == 0)) || exit

is_control && wait_until 30 run_on_router "$write"
wait_until 20 run_on_source "$write"
expect_equal "direct write of tenant 1" 1 "$(run_on_source "$write" 2>&1 | head -1)"
finish_case
