#!/usr/bin/env bash
# After the last backup of cell-1, tenant 1 moves to cell-2, is reverted, and its copy on cell-2 is purged. Then cell-1 is restored from the backup.
# The restored rows are the only ones that exist.
# Expected (docs/recovery.md, "A tenant has no owner"): the printed remedy, `move revert --accept-lost-writes`, serves the latest copy that is not purged.
# CONTROL=1 omits the purge.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
. "$(dirname "$0")/../support/restored_cell.bash"
start_cluster
create_fixture
register_cells
copy_cell_files cell-1
{ cellshift move start 1 --to cell-2 --wait --timeout 60s && cellshift move revert 1 --timeout 60s; } >/dev/null 2>&1 || exit
is_control || cellshift move purge 1 --timeout 60s >/dev/null 2>&1 || exit
restore_cell_files cell-1 "$CELL_1_DSN"
is_loss_reported() { cellshift cell list 2>&1 | grep -o 'the cell has lost a committed move.*'; }
wait_until 30 is_loss_reported || exit

cellshift move revert 1 --accept-lost-writes --timeout 30s 2>&1
wait_until 10 has_result "$(get_router_dsn 1)" "SELECT count(*) FROM proj WHERE org = 1" 2
expect_equal "read of tenant 1" 2 "$(try_sql "$(get_router_dsn 1)" "SELECT count(*) FROM proj WHERE org = 1")"
cellshift move purge 1 --waive-audit --timeout 60s 2>&1
cellshift move start 1 --to cell-2 --wait --timeout 60s >/dev/null 2>&1 || record_failure "the next move fails"
expect_equal "read after a purge and the next move" 2 "$(try_sql "$(get_router_dsn 1)" "SELECT count(*) FROM proj WHERE org = 1")"
finish_case
