#!/usr/bin/env bash
# A router is cut off from the controllers, and tenant 1 then moves. Its clients name the tenant in the request that reads:
# with set_config, as the Prisma recipe of docs/applications.md does, with a leading comment, or with SET in the same string.
# Expected: the router follows the owner that the refusal names (docs/router.md), and each read succeeds.
# CONTROL=1 first runs one read that names the tenant in the database name.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
start_cluster
create_fixture
register_cells
export PGOPTIONS='-c cellshift.session_tenant=on'
start_ready_move
proxy_port=$(get_free_port 18)
("$PYTHON" "$(dirname "$0")/../support/tcp_proxy.py" "$proxy_port" "${CELLSHIFT_ENDPOINTS##*:}" 2>/dev/null &
  until [ -e "$work_directory/stop" ] || [ -e "$work_directory/partition" ]; do sleep 0.1; done; kill -KILL $!) &
CELLSHIFT_ENDPOINTS=http://127.0.0.1:$proxy_port start_extra_router
partition_router
run_cutover 90s
count_sql="SELECT count(*) FROM proj WHERE org = 1"
if is_control; then has_result "$(get_router_dsn 1)" "$count_sql" 2 || exit; fi
expect_equal "set_config" "1 2" "$(try_sql "$ROUTER_1_DSN" BEGIN "SELECT set_config('cellshift.tenant', '1', true)" "$count_sql" COMMIT | xargs)"
expect_equal "leading comment" 2 "$(try_sql "$ROUTER_1_DSN" "/* cellshift.tenant='1' */ $count_sql")"
expect_equal "SET in the same string" 2 "$(try_sql "$ROUTER_1_DSN" "SET cellshift.tenant = '1'; $count_sql")"
expect_equal "database name" 2 "$(try_sql "$(get_router_dsn 1)" "$count_sql")"
finish_case
