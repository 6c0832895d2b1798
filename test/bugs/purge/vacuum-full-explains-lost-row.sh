#!/usr/bin/env bash
# The copy loses a row after its verification, through a write that bypasses the fence. VACUUM FULL, which changes no row, runs on the owner while a reader of the old cell delays the audit.
# Expected: the audit fails and the purge is refused, or the owner has the row. Control: no VACUUM FULL.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
start_cluster
create_fixture
register_cells
start_ready_move
run_sql "$CELL_2_DSN" "SET cellshift.mover = on" "SET session_replication_role = replica" "DELETE FROM proj WHERE id = 2" || exit
open_session reader "$CELL_1_APP_DSN"
run_in_session reader "BEGIN; SELECT FROM cellshift.check_owner('1')"
run_cutover_or_accept_refusal
is_control || run_on_target "VACUUM FULL proj" || exit
run_in_session reader ROLLBACK
cellshift move purge 1 --timeout 60s >/dev/null 2>&1 || { echo "the purge was refused"; finish_case; }
echo "audits: $(get_move_field copy_audits)"
expect_equal "projects after the purge" 2 "$(run_on_router "SELECT count(*) FROM proj WHERE org = 1")"
finish_case
