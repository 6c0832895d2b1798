#!/usr/bin/env bash
# Tenant 1 has moved to cell-2. One outage restarts the router, and destroys the authority and the disk of cell-1, which is restored to a time before the move.
# The operator follows docs/recovery.md: "Without a backup, run `tenancy apply` and then `cell add` for every cell".
# Expected (guarantees 1 to 3): between the two `cell add` commands, cell-1 does not serve the old rows. Its fence names cell-2 as an owner.
# CONTROL=1 adds cell-2 first.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
. "$(dirname "$0")/../support/restored_cell.bash"
start_cluster
create_fixture
run_on_target "INSERT INTO org VALUES (3)" || exit
register_cells
start_ready_move
copy_cell_files cell-1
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
finish_case
