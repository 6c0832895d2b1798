#!/usr/bin/env bash
# A routed query of tenant 1 passes its guard, waits for a lock until after the flip, and then reads a global row that the target's replica lacks.
# Its router is partitioned from the controller, and so has not learned of the cutover when the query ends.
# Expected: that query fails, or the client's next read is not older. Control: the router is not partitioned.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
start_cluster
create_fixture
run_on_cells "CREATE TABLE account(id bigint PRIMARY KEY, version int); CREATE VIEW account_version AS SELECT version FROM account"
run_on_source "INSERT INTO account VALUES (7, 1)" || exit
register_cells 'public.account: global' $'\nglobal_home: cell-1'
start_ready_move
start_partitionable_router
open_session reader "$(get_router_dsn 1)"
open_session migration "$CELL_1_APP_DSN"
run_in_session migration "BEGIN; ALTER VIEW account_version SET (security_barrier)" || exit
send_to_session reader 'TABLE account_version'
wait_until 30 has_result "$CELL_1_DSN" "SELECT count(*) FROM pg_stat_activity WHERE wait_event = 'relation' AND query LIKE 'TABLE%'" 1 || exit
is_control || { partition_router; wait_until 60 test -e "$work_directory/proxy_stopped"; } || exit
run_cutover
stop_node mover-1 KILL
run_on_source "UPDATE account SET version = 2" || exit
run_in_session migration ROLLBACK || exit
first_version=$(read_from_session reader | xargs)
echo "first read: $first_version"
if [ "$first_version" = 2 ]; then expect_match "second read" '^(2|ERROR.*)$' "$(run_in_session reader "SELECT version FROM account")"; fi
finish_case
