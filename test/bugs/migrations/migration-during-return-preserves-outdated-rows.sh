#!/usr/bin/env bash
# Tenant 1 has an old copy on cell-1 whose replication has ended, and has updated its projects since. A migration of another table runs after the start of its return.
# Expected: the move ends, and preserves no outdated project. Over 256 MiB of those would fail it. CONTROL=1 omits the migration.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
. "$(dirname "$0")/../support/migrations.bash"
start_cluster; create_fixture
register_cells
cellshift move start 1 --to cell-2 --no-reverse --wait --timeout 120s >/dev/null || exit
wait_until_audit_passed
wait_until 60 has_result "$CELL_1_DSN" "SELECT state FROM cellshift.ownership WHERE tenant = '1'" sealed || exit
run_on_router "UPDATE proj SET n = 5 WHERE org = 1" || exit
stop_mover # The migration then precedes the copy.
cellshift move start 1 --to cell-1 >/dev/null || exit
is_control || run_migration "UPDATE org SET id = id" || exit
restart_processes
require_phase moved 120s
expect_equal "preserved rows" 0 "$(run_sql "$CELL_1_DSN" "SELECT count(*) FROM cellshift.copy_audit_difference")"
finish_case
