#!/usr/bin/env bash
# After the move and the end of reverse replication, tenant 1 updates a row. It then reads the row on a direct connection from before the move,
# and through a router's --default-cell. Expected: both reads are refused, and the tenant's own read returns the new value. Control: no move.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
. "$(dirname "$0")/../support/guarded_role.bash"
start_cluster
create_fixture
register_cells
guard_app_role
start_extra_router --default-cell cell-1
open_session stale "$CELL_1_APP_DSN"
if ! is_control; then
  start_ready_move --no-reverse
  run_cutover
  cellshift move audit 1 --timeout 60s >/dev/null 2>&1
fi
run_on_router "UPDATE proj SET n = 1 WHERE id = 1" || exit
query="SELECT n FROM proj WHERE org = 1 AND id = 1" pattern='^ERROR:  (42501|permission denied)'
expect_match "direct connection" "$pattern" "$(run_in_session stale "$query")"
expect_match "router connection without a tenant" "$pattern" "$(try_sql "$ROUTER_1_DSN" "$query")"
expect_equal "router connection of tenant 1" 1 "$(run_on_router "$query")"
finish_case
