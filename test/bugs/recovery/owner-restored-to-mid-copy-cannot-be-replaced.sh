#!/usr/bin/env bash
# The last backup of cell-2 is from the time when tenant 1 was being copied to it. After the cutover, cell-2 is restored from that backup.
# Expected (docs/recovery.md, "A tenant has no owner"): `cell list` reports the lost move, and `move revert --accept-lost-writes` serves the old copy.
# CONTROL=1 takes the backup before the move starts.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
. "$(dirname "$0")/../support/restored_cell.bash"
start_cluster
create_fixture
register_cells
is_control && copy_cell_files cell-2
start_ready_move
is_control || copy_cell_files cell-2
run_cutover
run_on_router "UPDATE proj SET n = 7 WHERE id = 1" || exit
wait_until 30 has_result "$CELL_1_DSN" "SELECT n FROM proj WHERE id = 1" 7 || exit
restore_cell_files cell-2 "$CELL_2_DSN"

is_loss_reported() { cellshift cell list 2>&1 | grep -q 'lost a committed move'; }
expect_equal "cell list reports the lost move" yes "$(wait_until 15 is_loss_reported && echo yes || echo no)"
cellshift cell list 2>&1
if ! cellshift move revert 1 --accept-lost-writes --timeout 20s 2>&1; then
  record_failure "move revert --accept-lost-writes is refused"
  cellshift move revert 1 --timeout 20s 2>&1 | tail -12 # The printed remedy.
fi
wait_until 10 has_result "$(get_router_dsn 1)" "SELECT n FROM proj WHERE id = 1" 7
expect_equal "read of tenant 1" 7 "$(try_sql "$(get_router_dsn 1)" "SELECT n FROM proj WHERE id = 1")"
finish_case
