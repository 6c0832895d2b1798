#!/usr/bin/env bash
# Tenant 1 moves to cell-2, and its old copy is purged. cell-2 is lost and removed. The operator then restores cell-1 from files that precede the move.
# Expected (docs/recovery.md): cell-1 refuses the tenant until `move revert --accept-lost-writes`, which serves those rows.
# CONTROL=1 removes cell-2 after the restore.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
. "$(dirname "$0")/../support/restored_cell.bash"
start_cluster
create_fixture
register_cells
copy_cell_files cell-1
wait_until 30 run_on_router "SELECT" >/dev/null || exit
cellshift move start 1 --to cell-2 --wait --timeout 60s >/dev/null 2>&1 && cellshift move purge 1 --timeout 60s >/dev/null 2>&1 || exit
run_on_router "UPDATE proj SET n = 100 WHERE id = 1" || exit
stop_node cell-2 QUIT
is_control || cellshift cell remove cell-2 --force || exit
restore_cell_files cell-1 "$CELL_1_DSN"
wait_until 20 has_result "$CELL_1_DSN" "SELECT state FROM cellshift.ownership WHERE tenant = '1'" sealed
! is_control || cellshift cell remove cell-2 --force || exit

cellshift cell list
expect_equal "guarded write on the restored cell (n = 100 was acknowledged)" "" \
  "$(run_on_source "BEGIN; SELECT FROM cellshift.check_owner('1'); UPDATE proj SET n = n + 1 WHERE id = 1 RETURNING 'n = ' || n; COMMIT" 2>/dev/null | xargs)"
cellshift move revert 1 --accept-lost-writes --timeout 30s >/dev/null
wait_until 10 has_result "$(get_router_dsn 1)" "SELECT 1" 1
expect_equal "rows of tenant 1 through the router" 2 "$(try_sql "$(get_router_dsn 1)" "SELECT count(*) FROM proj WHERE org = 1")"
finish_case
