#!/usr/bin/env bash
# A global key is deleted, released and inserted again. The replica is restored to a time before the deletion, and a tenant references the key before a mover runs.
# Expected: that reference is refused or survives. CONTROL=1 waits for the replica first, as docs/global-tables.md requires.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
. "$(dirname "$0")/../support/global_fixture.bash"
. "$(dirname "$0")/../support/restored_cell.bash"
start_cluster
create_global_fixture
run_on_source "INSERT INTO users VALUES (7, 'old')" || exit
register_global_cells
wait_for_replica && copy_cell_files cell-2 && wait_until 30 run_on_home "DELETE FROM users" || exit
wait_until 60 has_result "$CELL_1_DSN" "SELECT cellshift.release_global_keys('users')" 0 && run_on_home "INSERT INTO users VALUES (7, 'new')" && wait_for_replica || exit
stop_node mover-1 KILL
restore_cell_files cell-2 "$CELL_2_DSN"
if is_control; then stop_restored_cell cell-2; restart_processes; wait_for_replica || exit; fi
wait_until 20 run_as_tenant 3 "INSERT INTO member VALUES (1, 3, 7)" || finish_case
is_control || { stop_restored_cell cell-2; restart_processes; }
wait_for_replica || exit
expect_equal "acknowledged rows of member" 1 "$(run_as_tenant 3 "SELECT count(*) FROM member")"
finish_case
