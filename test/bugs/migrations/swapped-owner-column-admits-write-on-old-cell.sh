#!/usr/bin/env bash
# After the move, a migration renames the tenant column of proj and adds a wider column with the old name, which is not filled yet.
# A stale connection then updates a row of tenant 1 on the old cell. Expected: the migration or the update is refused. Control: the column is only renamed.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
start_cluster
create_fixture
register_cells
start_ready_move
run_cutover
migration="ALTER TABLE proj RENAME org TO org_old"
is_control || migration+="; ALTER TABLE proj ADD org bigint"
run_on_target "$migration" && run_on_source "$migration" || finish_case
try_sql "$CELL_1_APP_DSN" "UPDATE proj SET n = 5 WHERE id = 1" || finish_case
expect_equal "value on the owner after the acknowledged update" 5 "$(run_on_router "SELECT n FROM proj WHERE id = 1")"
finish_case
