#!/usr/bin/env bash
# A direct transaction calls check_owner after a savepoint, and rolls back to it. The tenant moves, writes, and is reverted, before the transaction's last check_owner.
# In between, the transaction reads a row after the tenant's acknowledged update. Expected: the read is current, or the last check fails. Control: no rollback.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
start_cluster
create_fixture
register_cells
start_ready_move
open_session reader "$CELL_1_APP_DSN"
savepoint_end="ROLLBACK TO request"; is_control && savepoint_end="RELEASE request"
expect_equal "errors of the first check" "" "$(run_in_session reader "BEGIN; SAVEPOINT request; SELECT cellshift.check_owner('1'); $savepoint_end")"
run_cutover
stop_node mover-1 KILL
run_on_router "UPDATE proj SET n = 1 WHERE id = 1" || exit
value=$(run_in_session reader "SELECT n FROM proj WHERE id = 1")
restart_processes
cellshift move revert 1 --timeout 30s >/dev/null 2>&1
echo "owner $(get_owner_cell): $(get_move_field waiting_for)"
errors=$(run_in_session reader "SELECT cellshift.check_owner('1'); COMMIT")
[ -z "$errors" ] || { echo "the last check has failed: $errors"; finish_case; }
expect_equal "value in the transaction that passed both checks" 1 "$value"
finish_case
