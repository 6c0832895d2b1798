#!/usr/bin/env bash
# As recovery-without-backup-opens-restored-cell.sh, but cell-2 had no tenant when cell-1's files were copied, so their fence does not name it.
# Expected: between the two `cell add` commands, cell-1 does not serve the old rows. CONTROL=1 adds cell-2 first.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
. "$(dirname "$0")/../support/restored_cell.bash"
start_cluster
create_fixture
register_cells
if ${adds_owner_after_copy:-false}; then cellshift cell remove cell-2 >/dev/null || exit; fi
copy_cell_files cell-1
if ${adds_owner_after_copy:-false}; then cellshift cell add cell-2 --dsn "$CELL_2_DSN" >/dev/null || exit; fi
wait_until 30 run_on_router "UPDATE proj SET n = 1 WHERE id = 1" || exit
start_ready_move
run_cutover
run_on_router "UPDATE proj SET n = 7 WHERE id = 1" || exit

stop_node controller-1 KILL
stop_node mover-1 KILL
stop_node router-1 KILL
stop_node cell-1 INT
rm -rf "${cluster_directory:?}/controller-1" "$cluster_directory/cell-1/data" && mv "$work_directory/backup" "$cluster_directory/cell-1/data" || exit
restart_processes
apply_tenancy "$work_directory/tenancy.yaml" >/dev/null || exit
if is_control; then cellshift cell add cell-2 --dsn "$CELL_2_DSN" || exit; fi
cellshift cell add cell-1 --dsn "$CELL_1_DSN" || exit

expected_value=7
if written_value=$(wait_until 10 run_on_router "UPDATE proj SET n = n + 1 WHERE id = 1 RETURNING n"); then
  expected_value=8
  expect_equal "value returned by the routed write" 8 "$written_value"
fi
cellshift cell add cell-2 --dsn "$CELL_2_DSN" || exit
wait_until 10 has_result "$(get_router_dsn 1)" "SELECT n FROM proj WHERE id = 1" $expected_value
expect_equal "value after the recovery" $expected_value "$(run_on_router "SELECT n FROM proj WHERE id = 1" 2>&1)"
cellshift cell add cell-2 --dsn "$CELL_2_DSN" --finish-recovery || exit
wait_until 30 has_result "$(get_router_dsn 2)" "UPDATE proj SET n = 1 WHERE id = 3 RETURNING n" 1 || record_failure "write of tenant 2, which has stayed on cell-1"
expect_equal "state of tenant 1 on cell-1" sealed "$(run_sql "$CELL_1_DSN" "SELECT state FROM cellshift.ownership WHERE tenant = '1'")"
finish_case
