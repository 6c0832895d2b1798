#!/usr/bin/env bash
# The only controller and the only mover die between the seal and the commit, as when they share a machine. A lagging global replica lengthens that interval.
# Expected: a router serves the tenant again within 30 s. Control: only the mover dies.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
start_cluster
create_fixture
run_on_cells "CREATE TABLE account(id bigint PRIMARY KEY, version int)"
run_on_source "INSERT INTO account VALUES (7, 1)" || exit
register_cells 'public.account: global' $'\nglobal_home: cell-1'
start_ready_move
open_session writer "$(get_router_dsn 1)"; open_session holder "$CELL_2_APP_DSN"
run_in_session writer "BEGIN; INSERT INTO note VALUES (1, 2)"
request_cutover
wait_until 10 is_waiting_for 'write transaction'
run_in_session holder "BEGIN; SELECT FROM account FOR SHARE"
run_on_source "UPDATE account SET version = 2" || exit
pids=$(get_node_pid mover-1); is_control || pids+=" $(get_node_pid controller-1)"
(run_sql "$CELL_1_DSN" "SET statement_timeout = '30s'" "DO \$\$ BEGIN
    WHILE NOT EXISTS (SELECT FROM cellshift.status WHERE tenant = '1' AND state = 'sealed') LOOP PERFORM pg_sleep(0.002); COMMIT; END LOOP; END \$\$" && kill -KILL $pids) &
killer_pid=$!
sleep 1
run_in_session writer COMMIT
wait $killer_pid || exit
run_in_session holder ROLLBACK
write="UPDATE proj SET n = 1 WHERE id = 1 RETURNING n"
wait_until 30 has_result "$(get_router_dsn 1)" "$write" 1
expect_equal "write of tenant 1 after 30 s" 1 "$(try_sql "$(get_router_dsn 1)" "$write")"
finish_case
