#!/usr/bin/env bash
# A direct client of a guarded role calls check_owner, writes, and uses two-phase commit. No tenant moves.
# Expected: COMMIT PREPARED succeeds, as it does after SET ROLE NONE.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
. "$(dirname "$0")/../support/guarded_role.bash"
start_cluster --pg-setting max_prepared_transactions=5
create_fixture
register_cells
guard_app_role
# prepare_update ID prepares a transaction named ID that updates that row.
prepare_update() { run_on_source BEGIN "SELECT FROM cellshift.check_owner('1')" "UPDATE proj SET n = 1 WHERE id = $1" "PREPARE TRANSACTION '$1'" >/dev/null || exit; }
prepare_update 1
expect_equal "commit after SET ROLE NONE" "" "$(try_sql "$CELL_1_APP_DSN" "SET ROLE NONE" "COMMIT PREPARED '1'")"
prepare_update 2
expect_equal "commit in the default role" "" "$(try_sql "$CELL_1_APP_DSN" "COMMIT PREPARED '2'")"
finish_case
