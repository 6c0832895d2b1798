#!/usr/bin/env bash
# Both cells have the same administrator password. While cell-1 is stopped, its address leads to the server of cell-2
# for 15 s, as after the reuse of an IP address or a wrong entry in a load balancer. Tenant 5 is a resident of cell-2.
# Expected: the controllers do not take that database for cell-1, and cell-2 keeps serving its tenants.
# CONTROL=1 leaves the address closed meanwhile.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/ownership.bash"
get_password() { sed -E 's|postgres://[^:]+:([^@]+)@.*|\1|' <<<"$1"; }
start_cluster
create_fixture
run_on_target "INSERT INTO org VALUES (5); INSERT INTO proj(id, org, n) VALUES (50, 5, 7)" || exit
run_sql "$CELL_2_DSN" "ALTER ROLE postgres PASSWORD '$(get_password "$CELL_1_DSN")'" || exit
original_password=$(get_password "$CELL_2_DSN")
CELL_2_DSN=${CELL_2_DSN/$original_password/$(get_password "$CELL_1_DSN")}
sed -i.original "s/$original_password/$(get_password "$CELL_1_DSN")/" "$cluster_directory/cluster.json" || exit
register_cells
run_sql "$(get_router_dsn 5)" "SELECT n FROM proj" >/dev/null || exit
stop_process cell-1 INT
mkdir "$work_directory/proxy"
is_control || "$PYTHON" "$support_directory/statement_proxy.py" "$(get_port "$CELL_1_DSN")" "$(get_port "$CELL_2_DSN")" "$work_directory/proxy" unused true &
sleep 15
touch "$work_directory/proxy/stop"; wait
restart_processes
sleep 30
expect_equal "fence row of tenant 5 on cell-2" active "$(run_sql "$CELL_2_DSN" "SELECT state FROM cellshift.ownership WHERE tenant = '5'")"
expect_equal "write of tenant 5 through the router" 8 "$(run_sql "$(get_router_dsn 5)" "UPDATE proj SET n = n + 1 WHERE id = 50 RETURNING n" 2>&1 | head -1)"
echo "route of tenant 5: $(get_route_cell 5)"
cellshift cell list | awk '{print $1, $NF}'
finish_case
