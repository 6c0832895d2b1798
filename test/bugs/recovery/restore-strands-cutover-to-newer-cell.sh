#!/usr/bin/env bash
# cell-2 is added after the backup. The controller and the mover die in the cutover of tenant 1 to it, when the source is sealed and the
# target complete, and the controller's data is lost. The operator follows the five steps of "Back up and restore" in docs/recovery.md.
# Expected: the cutover is committed or undone, and the tenant is served.
# CONTROL=1 takes the backup after cell-2 was added.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
. "$(dirname "$0")/../support/failpoints.bash"
. "$(dirname "$0")/../support/operator_functions.bash"
start_cluster
create_fixture
register_cells
[ -n "${CONTROL:-}" ] || cellshift cell remove cell-2 >/dev/null || exit
cellshift backup "$work_directory/authority.backup" >/dev/null && cellshift cell add cell-2 --dsn "$CELL_2_DSN" >/dev/null || exit

start_ready_move --no-reverse
kill_process router-1 # A router would end the attempt before the restore.
prevent_recovery
suspend_mover_after_seal
kill_process controller-1; kill_process mover-1
has_fence_state "$CELL_1_DSN" 1 sealed && has_fence_state "$CELL_2_DSN" 1 importing || exit

erase_authority
cellshift restore "$work_directory/authority.backup" && cellshift cell add cell-2 --dsn "$CELL_2_DSN" || exit
wait_until 40 run_on_router "UPDATE proj SET n = 1 WHERE id = 1"
expect_equal "write of tenant 1 through the router" 1 "$(run_on_router "UPDATE proj SET n = 1 WHERE id = 1 RETURNING id" 2>&1)"
if ((failure_count > 0)); then
  cellshift cell list
  for command in "move start 1 --to cell-2" "move abort 1" "move revert 1" "tenant create 1 --cell cell-1"; do cellshift $command; done
fi
finish_case
