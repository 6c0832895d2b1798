#!/usr/bin/env bash
# No move has ever run. While the controller is down, the source restarts, and its start script runs chown -R on the data directory, as container images do.
# Expected: tenant 2 is served. Control: no chown.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
start_cluster
create_fixture
register_cells
run_sql "$(get_router_dsn 2)" "SELECT FROM org" || exit
sleep 6
pause_node controller-1
stop_node cell-1 INT
data_directory=$cluster_directory/cell-1/data
is_control || chown -R --reference="$data_directory" "$data_directory" || exit
cellshift local start --dir "$cluster_directory" --timeout 10s >/dev/null 2>&1
wait_until 30 has_result "$CELL_1_APP_DSN" "SELECT 1" 1 || exit
expect_equal "error of tenant 2" "" "$(try_sql "$(get_router_dsn 2)" "UPDATE proj SET n = 1 WHERE id = 3")"
finish_case
