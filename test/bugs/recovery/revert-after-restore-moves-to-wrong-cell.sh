#!/usr/bin/env bash
# Tenant 1 moves from cell-1 to cell-2, the operator takes a backup, and the tenant moves on to cell-3. The backup is restored.
# Expected: `move revert` returns the tenant to its previous owner, cell-2, or refuses.
# CONTROL=1 takes the backup after the second move.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/operator_functions.bash"
start_cluster --cells 3
create_fixture
pg_dump --schema-only "$CELL_2_DSN" | psql -Xq "$CELL_3_DSN" >/dev/null || exit
register_cells
cellshift cell add cell-3 --dsn "$CELL_3_DSN" >/dev/null || exit
cellshift move start 1 --to cell-2 --wait --timeout 60s >/dev/null && cellshift backup "$work_directory/authority.backup" >/dev/null || exit
cellshift move start 1 --to cell-3 --wait --timeout 60s >/dev/null || exit
if [ -n "${CONTROL:-}" ]; then cellshift backup "$work_directory/authority.backup" >/dev/null || exit; fi

erase_authority
cellshift restore "$work_directory/authority.backup" || exit
wait_until 30 has_fence_state "$CELL_2_DSN" 1 sealed || exit
expected_cell=cell-3
cellshift move revert 1 --timeout 60s >/dev/null && expected_cell=cell-2
expect_equal "owner after move revert" "$expected_cell" "$(get_route_cell 1)"
finish_case
