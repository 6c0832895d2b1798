#!/usr/bin/env bash
# The authority is lost, and both cells restart. cell-1 is the home of a global table.
# Expected: the first `cell add` waits for the second despite --finish-recovery, after which all tenants are served and the global table is replicated.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
start_cluster
create_fixture
run_on_target "INSERT INTO org VALUES (3)" || exit
run_on_cells "CREATE TABLE account(id int PRIMARY KEY)"
register_cells 'public.account: global' $'\nglobal_home: cell-1'
wait_until 30 has_result "$CELL_1_DSN" "SELECT owner FROM cellshift.ownership WHERE tenant = '3'" cell-2 || exit
stop_node controller-1 KILL
stop_node mover-1 KILL
stop_node router-1 KILL
stop_node cell-1 INT
stop_node cell-2 INT
rm -rf "${cluster_directory:?}/controller-1"
restart_processes
apply_tenancy "$work_directory/tenancy.yaml" >/dev/null || exit
expect_match "warning of the first cell add" 'missed a move to cells .*cell-2' "$(cellshift cell add cell-1 --dsn "$CELL_1_DSN" --finish-recovery 2>&1 | tr -s '\n ' ' ')"
cellshift cell add cell-2 --dsn "$CELL_2_DSN" --finish-recovery || exit
wait_until 30 run_on_router "INSERT INTO account VALUES (1) ON CONFLICT DO NOTHING" || record_failure "write of tenant 1"
wait_until 60 has_result "$(get_router_dsn 3)" "SELECT id FROM account" 1 || record_failure "global row for tenant 3"
finish_case
