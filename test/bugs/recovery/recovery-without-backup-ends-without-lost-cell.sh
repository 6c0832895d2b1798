#!/usr/bin/env bash
# The authority is lost, cell-1 restarts, and cell-2 is never added again. Expected: the remedy that `cell add` prints routes cell-1's tenants.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
start_cluster
create_fixture
run_on_target "INSERT INTO org VALUES (3)" || exit
register_cells
wait_until 30 has_result "$CELL_1_DSN" "SELECT owner FROM cellshift.ownership WHERE tenant = '3'" cell-2 || exit
stop_node controller-1 KILL
stop_node mover-1 KILL
stop_node router-1 KILL
stop_node cell-1 INT
stop_node cell-2 INT
rm -rf "${cluster_directory:?}/controller-1"
restart_processes
apply_tenancy "$work_directory/tenancy.yaml" >/dev/null || exit
expect_match "warning of the first cell add" 'missed a move to cells .*cell-2' "$(cellshift cell add cell-1 --dsn "$CELL_1_DSN" 2>&1 | tr -s '\n ' ' ')"
run_sql "$CELL_1_DSN" "DELETE FROM cellshift.confirmed_server" && cellshift cell add cell-1 --dsn "$CELL_1_DSN" || exit
wait_until 30 run_on_router "UPDATE proj SET n = 1 WHERE id = 1" || record_failure "write of tenant 1"
finish_case
