#!/usr/bin/env bash
# The replica cell-2 is removed while the home is stopped. After the home's start, the application deletes a global row, releases its key and inserts it again.
# Expected: the insertion succeeds, since no replica is left. CONTROL=1 keeps the home running. RESTORE=1 instead restores the home to a time before the removal.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/global_fixture.bash"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
. "$(dirname "$0")/../support/restored_cell.bash"
start_cluster
create_global_fixture
run_on_source "INSERT INTO users VALUES (1, 'first@example.com')" || exit
register_global_cells
wait_for_replica && wait_until 30 has_result "$CELL_1_DSN" "SELECT cell_name FROM cellshift.global_replica" cell-2 || exit
if [ -n "${RESTORE:-}" ]; then copy_cell_files cell-1; wait_for_replica; elif ! is_control; then stop_node cell-1 INT; fi
cellshift cell remove cell-2 --delete-routes >/dev/null || exit
if [ -n "${RESTORE:-}" ]; then restore_cell_files cell-1 "$CELL_1_DSN"; else restart_processes; fi
wait_until 30 run_on_home "DELETE FROM users WHERE id = 1" || exit
wait_until 30 has_result "$CELL_1_DSN" "SELECT cellshift.release_global_keys('users')" 0 && run_on_home "INSERT INTO users VALUES (1, 'second@example.com')" || { record_failure "reinsertion of the global key"; cellshift cell list; }
finish_case
