#!/usr/bin/env bash
# The authority was once restored. Tenant 1 then moved to cell-2 and was purged, and cell-2 was removed and added again.
# Later the authority is recovered without a backup, and the tenant is moved back to cell-1.
# Expected: the move finishes, or can be aborted.
# CONTROL=1 does not remove cell-2.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/operator_functions.bash"
start_cluster
create_fixture
register_cells
cellshift backup "$work_directory/authority.backup" >/dev/null || exit
erase_authority
cellshift restore "$work_directory/authority.backup" >/dev/null || exit
cellshift move start 1 --to cell-2 --wait --timeout 60s >/dev/null && cellshift move purge 1 --timeout 60s >/dev/null || exit
if [ -z "${CONTROL:-}" ]; then cellshift cell remove cell-2 --delete-routes && cellshift cell add cell-2 --dsn "$CELL_2_DSN" || exit; fi

erase_authority
register_cells
if ! cellshift move start 1 --to cell-1 --wait --timeout 30s >/dev/null; then
  cellshift move status 1
  cellshift move abort 1 --timeout 30s >/dev/null
fi
expect_equal "phase" moved "$(get_move_field phase)"
finish_case
