#!/usr/bin/env bash
# A router is cut off from the controllers, and tenant 1 then moves. Its client begins each transaction with LOCK, and retries 40001.
# Expected: the router follows the owner that the refusal names (docs/router.md), so one of 10 attempts succeeds. CONTROL=1 omits LOCK.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
start_cluster
create_fixture
register_cells
proxy_port=$(get_free_port 18)
("$PYTHON" "$(dirname "$0")/../support/tcp_proxy.py" "$proxy_port" "${CELLSHIFT_ENDPOINTS##*:}" 2>/dev/null &
  until [ -e "$work_directory/stop" ] || [ -e "$work_directory/partition" ]; do sleep 0.1; done; kill -KILL $!) &
CELLSHIFT_ENDPOINTS=http://127.0.0.1:$proxy_port start_extra_router
partition_router
start_ready_move
run_cutover 90s
lock_sql="LOCK proj IN ROW EXCLUSIVE MODE"
if is_control; then lock_sql="SET LOCAL work_mem = '8MB'"; fi
for _ in {1..10}; do
  result=$(try_sql "$(get_router_dsn 1)" BEGIN "$lock_sql" "UPDATE proj SET n = n + 1 WHERE id = 1 RETURNING n" COMMIT) && break
  sleep 0.5
done
expect_equal "result of the last attempt" 1 "$result"
finish_case
