#!/usr/bin/env bash
# While a move is ready, an administrator creates a login role that is a member of the guarded role, as for a rotation of credentials. The tenancy file does not list it.
# Expected: the cutover waits for its declaration, or the role cannot read the old copy. CONTROL=1 creates the role before the move.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
create_role() { run_as_admin_on_cells "CREATE ROLE app_rotated LOGIN PASSWORD 'rotated' IN ROLE app"; }
start_cluster
create_fixture
register_cells
printf '%s\n' 'guarded_roles: [app]' 'unguarded_roles: []' >>"$work_directory/tenancy.yaml"
apply_tenancy "$work_directory/tenancy.yaml" >/dev/null || exit
if is_control; then
  create_role
  expect_match "plan" app_rotated "$(cellshift move plan 1 --to cell-2 --declarations 2>&1 | grep app_rotated | head -1)"
  finish_case
fi
start_ready_move
create_role
run_cutover_or_accept_refusal
expect_equal "read of the old copy without a tenant" "ERROR:  42501" \
  "$(try_sql "postgres://app_rotated:rotated@${CELL_1_APP_DSN#*@}" "SELECT count(*) FROM proj WHERE org = 1")"
finish_case
