#!/usr/bin/env bash
# The undeclared role analyst has an open session on the cell that tenant 1 has left. Expected: a GRANT on a tenant's table is refused,
# and after a GRANT of the role app the session gets no old value. PostgreSQL cannot enforce the latter: see docs/guarantees.md.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
. "$(dirname "$0")/../support/guarded_role.bash"
start_cluster; create_fixture
run_as_admin_on_cells "CREATE ROLE analyst LOGIN PASSWORD 'analyst'"
register_cells
echo 'unguarded_roles: []' >>"$work_directory/tenancy.yaml"
guard_app_role
start_ready_move --no-reverse
run_cutover
cellshift move audit 1 --timeout 60s >/dev/null 2>&1
run_on_router "UPDATE proj SET n = 1 WHERE id = 1" || exit
open_session analyst "$CELL_1_DSN&user=analyst&password=analyst"
expect_equal "role of the session" analyst "$(run_in_session analyst "SELECT session_user")"
expect_match "grant on a table" 'unguarded_roles: \["analyst"\]' "$(run_sql "$CELL_1_DSN" "GRANT SELECT ON proj TO analyst" 2>&1)"
run_sql "$CELL_1_DSN" "GRANT app TO analyst" || exit
expect_match "read after a grant of a role" '^1$|42501' "$(run_in_session analyst "SELECT n FROM proj WHERE id = 1")"
finish_case
