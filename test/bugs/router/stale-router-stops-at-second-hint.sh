#!/usr/bin/env bash
# A router loses its link to the controllers. Its tenant sends no request while it moves from cell-1 to cell-2, and then to cell-3. All cells are reachable.
# Expected: the router follows the refusals' owners, and serves the tenant. CONTROL=1 sends one request between the two moves.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/cut_router.bash"
start_cluster --cells 3
create_fixture
pg_dump --schema-only "$CELL_1_APP_DSN" | run_sql "$CELL_3_APP_DSN" >/dev/null || exit
register_cells
cellshift cell add cell-3 --dsn "$CELL_3_DSN" >/dev/null || exit
restart_router_behind_proxy
cut_router_link
cellshift move start 1 --to cell-2 --wait >/dev/null || exit
[ "${CONTROL:-0}" != 1 ] || run_on_router "SELECT 1" >/dev/null || exit
cellshift move start 1 --to cell-3 --wait >/dev/null || exit
sleep 3
for request_number in 1 2 3; do
  expect_equal "read $request_number" 2 "$(run_on_router "SELECT count(*) FROM proj WHERE org = 1" 2>&1 | head -1)"
done
finish_case
