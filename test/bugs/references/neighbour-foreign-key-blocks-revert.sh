#!/usr/bin/env bash
# After the cutover, tenant 2 inserts a row with a foreign key to a project of the old copy. Tenant 1 deletes that project, and the operator reverts the move.
# Expected: the insert is refused, or the revert ends within 40 s. Control: tenant 2 references its own project.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
start_cluster
create_fixture
run_on_cells "CREATE TABLE fork(id bigint PRIMARY KEY, org int NOT NULL, upstream bigint REFERENCES proj); CREATE INDEX ON fork(upstream)"
register_cells
start_ready_move
run_cutover
upstream_id=1; is_control && upstream_id=3
try_sql "$(get_router_dsn 2)" "INSERT INTO fork VALUES (1, 2, $upstream_id)"
run_on_router "DELETE FROM proj WHERE id = 1" || exit
cellshift move revert 1 --timeout 40s >/dev/null 2>&1
echo "phase $(get_move_field phase): $(get_move_field waiting_for)$(get_move_field error)"
expect_equal "owner" cell-1 "$(get_owner_cell)"
finish_case
