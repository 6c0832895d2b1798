#!/usr/bin/env bash
# Transactions omit their later guards, on a router that is then paused and on one that loses the controllers. Their tenant moves, and its new owner gets a write.
# Expected: neither reads the old copy, only the paused router's is terminated, and a neighbour's transaction survives on both.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
start_cluster
create_fixture
register_cells
lock_count_sql="SELECT count(*) FROM pg_locks WHERE pid = pg_backend_pid() AND classid = 1129533525"
try_locked_transaction() {
  run_in_session "$1" "ROLLBACK; SELECT 1; BEGIN" >/dev/null
  [ "$(run_in_session "$1" "$lock_count_sql")" = 1 ]
}
# open_transactions ROUTER begins one transaction of each tenant.
open_transactions() {
  for tenant in 1 2; do
    open_session "$1-$tenant" "$(get_router_dsn $tenant)"
    wait_until 60 try_locked_transaction "$1-$tenant" || exit
  done
}
open_transactions paused
start_partitionable_router
open_transactions partitioned
pause_node router-1
partition_router
start_ready_move
run_cutover
run_on_target "UPDATE proj SET n = 1 WHERE id = 1" || exit
resume_node router-1
expect_match "read on the paused router" '^FATAL:  (40001|08006)' "$(run_in_session paused-1 "SELECT n FROM proj WHERE id = 1")"
expect_match "read on the partitioned router" '^ERROR:  40001' "$(run_in_session partitioned-1 "SELECT n FROM proj WHERE id = 1")"
for router in paused partitioned; do
  expect_equal "neighbour on the $router router" committed "$(run_in_session "$router-2" "UPDATE proj SET n = n + 1 WHERE id = 3; COMMIT; SELECT 'committed'")"
done
expect_equal "writes of the neighbours" 2 "$(run_on_source "SELECT n FROM proj WHERE id = 3")"
finish_case
