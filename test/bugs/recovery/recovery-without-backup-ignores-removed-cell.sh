#!/usr/bin/env bash
# cell-2 is removed. Later the authority is lost, and cell-1 restarts. Expected: its `cell add --finish-recovery` routes its tenants without a wait for cell-2.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
start_cluster
create_fixture
register_cells
cellshift cell remove cell-2 >/dev/null || exit
stop_node controller-1 KILL
stop_node mover-1 KILL
stop_node router-1 KILL
stop_node cell-1 INT
rm -rf "${cluster_directory:?}/controller-1"
restart_processes
apply_tenancy "$work_directory/tenancy.yaml" >/dev/null && cellshift cell add cell-1 --dsn "$CELL_1_DSN" --finish-recovery || exit
wait_until 30 run_on_router "UPDATE proj SET n = 1 WHERE id = 1" || record_failure "write of tenant 1"
finish_case
