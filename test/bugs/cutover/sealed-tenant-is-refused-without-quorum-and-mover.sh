#!/usr/bin/env bash
# The only controller and the only mover die between the seal and the commit, as when they share a machine. The wait for the global replica is still pending.
# Expected: a router serves the tenant again within 30 s. Control: only the mover dies.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
. "$(dirname "$0")/../support/failpoints.bash"
start_cluster
create_fixture
run_on_cells "CREATE TABLE account(id bigint PRIMARY KEY, version int)"
run_on_source "INSERT INTO account VALUES (7, 1)" || exit
register_cells 'public.account: global' $'\nglobal_home: cell-1'
start_ready_move
pids=$(get_node_pid mover-1); is_control || pids+=" $(get_node_pid controller-1)"
is_control || prevent_recovery
suspend_mover_after_seal
kill -KILL $pids || exit
write="UPDATE proj SET n = 1 WHERE id = 1 RETURNING n"
wait_until 30 has_result "$(get_router_dsn 1)" "$write" 1
expect_equal "write of tenant 1 after 30 s" 1 "$(try_sql "$(get_router_dsn 1)" "$write")"
finish_case
