#!/usr/bin/env bash
# The copy loses an acknowledged column value after its verification, through a write that bypasses the fence. The tenant updates another column of that row right after the flip.
# Expected: the owner has the value after the cutover, or the purge is refused. Control: the tenant does not update the row.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
start_cluster
create_fixture
register_cells
# The write precedes the move, so that no round can copy the row again after the loss.
run_on_router "UPDATE proj SET body = 'acknowledged' WHERE id = 1" || exit
start_ready_move
has_result "$CELL_2_DSN" "SELECT body FROM proj WHERE id = 1" acknowledged || exit
run_sql "$CELL_2_DSN" "SET cellshift.mover = on" "SET session_replication_role = replica" "UPDATE proj SET body = NULL WHERE id = 1" || exit
# A reader of the old cell delays the audit until the update has committed.
open_session reader "$CELL_1_APP_DSN"
run_in_session reader "BEGIN; SELECT FROM cellshift.check_owner('1')"
run_cutover_or_accept_refusal
is_control || run_on_router "UPDATE proj SET n = n + 1 WHERE id = 1" || exit
run_in_session reader ROLLBACK
cellshift move purge 1 --timeout 60s >/dev/null 2>&1 || { echo "the purge was refused"; finish_case; }
expect_equal "value after the purge" acknowledged "$(run_on_router "SELECT body FROM proj WHERE id = 1")"
finish_case
