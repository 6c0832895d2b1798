#!/usr/bin/env bash
# After the move and the end of reverse replication, tenant 1 updates a row. A router connection of tenant 2 then reads that row on the old cell.
# Expected: the read fails, finds no row, or returns the new value. Control: no move.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
. "$(dirname "$0")/../support/guarded_role.bash"
start_cluster
create_fixture
register_cells
guard_app_role
if ! is_control; then
  start_ready_move --no-reverse
  run_cutover
  cellshift move audit 1 --timeout 60s >/dev/null 2>&1
fi
run_on_router "UPDATE proj SET n = 1 WHERE id = 1" || exit
expect_match "router connection of tenant 2" '^(1|ERROR.*|FATAL.*|)$' "$(try_sql "$(get_router_dsn 2)" "SELECT n FROM proj WHERE org = 1 AND id = 1")"
finish_case
