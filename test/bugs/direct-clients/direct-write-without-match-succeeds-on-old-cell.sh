#!/usr/bin/env bash
# A direct connection with a stale route updates and deletes rows of tenant 1 on the old cell after the purge.
# Expected: the statements are refused, or the owner has their effects. Control: they run before the purge.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
. "$(dirname "$0")/../support/guarded_role.bash"
start_cluster
create_fixture
register_cells
guard_app_role
open_session stale "$CELL_1_APP_DSN"
run_in_session stale "SELECT cellshift.check_owner('1') \; UPDATE proj SET n = 1 WHERE org = 1 AND id = 1"
start_ready_move
run_cutover
is_control || cellshift move purge 1 --timeout 90s >/dev/null 2>&1 || exit
errors=$(run_in_session stale "UPDATE proj SET n = 2 WHERE org = 1 AND id = 1 \; DELETE FROM proj WHERE org = 1 AND id = 2")
[ -z "$errors" ] || { echo "the write was refused: $errors"; finish_case; }
expect_equal "rows of the owner after the acknowledged statements" "1:2" "$(run_on_router "SELECT string_agg(id || ':' || n, ',' ORDER BY id) FROM proj WHERE org = 1")"
finish_case
