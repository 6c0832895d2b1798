#!/usr/bin/env bash
# After the cells' last backups, tenant 1 moves from cell-1 to cell-2 and on to cell-3. Then all cells are restored from those backups.
# Expected (docs/recovery.md, "A tenant has no owner"): `move revert --accept-lost-writes` serves the complete rows on cell-1.
# CONTROL=1 omits the move to cell-2.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
. "$(dirname "$0")/../support/restored_cell.bash"
start_cluster --cells 3
create_fixture
pg_dump --schema-only "$CELL_1_DSN" | run_sql "$CELL_3_DSN" >/dev/null || exit
register_cells
cellshift cell add cell-3 --dsn "$CELL_3_DSN" >/dev/null || exit
for index in 1 2 3; do copy_cell_files "cell-$index"; mv "$work_directory/backup" "$work_directory/backup-$index"; done
is_control || cellshift move start 1 --to cell-2 --wait --timeout 60s >/dev/null 2>&1 || exit
cellshift move start 1 --to cell-3 --wait --timeout 60s >/dev/null 2>&1 || exit
for index in 1 2 3; do
  dsn_variable=CELL_${index}_DSN
  mv "$work_directory/backup-$index" "$work_directory/backup"; restore_cell_files "cell-$index" "${!dsn_variable}"
done
is_loss_reported() { cellshift cell list 2>&1 | grep -o 'the cell has lost a committed move.*'; }
wait_until 30 is_loss_reported || exit
wait_until 30 has_result "$CELL_1_DSN" "SELECT state <> 'active' FROM cellshift.ownership WHERE tenant = '1'" t || exit

cellshift move revert 1 --accept-lost-writes --timeout 30s 2>&1
wait_until 10 has_result "$(get_router_dsn 1)" "SELECT count(*) FROM proj WHERE org = 1" 2
expect_equal "read of tenant 1" 2 "$(try_sql "$(get_router_dsn 1)" "SELECT count(*) FROM proj WHERE org = 1")"
finish_case
