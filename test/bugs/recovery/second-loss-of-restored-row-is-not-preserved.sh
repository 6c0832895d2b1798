#!/usr/bin/env bash
# The owner of a moved tenant loses an update of row 1 in a restore, and `move restore` brings it back from the old copy.
# Later the owner loses another update of that row, which reverse replication has applied too.
# Expected (docs/recovery.md, "The copy audit"): the second value is preserved before its repair, and can be restored.
# CONTROL=1 loses the first update in row 2.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
. "$(dirname "$0")/../support/restored_cell.bash"
start_cluster
create_fixture
register_cells
cellshift move start 1 --to cell-2 --wait --timeout 60s >/dev/null && cellshift move audit 1 --timeout 60s >/dev/null || exit

# lose_update ROW_ID VALUE returns when the old copy has been repaired.
lose_update() {
  local read_sql="SELECT n = $2 FROM proj WHERE id = $1"
  copy_cell_files cell-2
  wait_until 30 run_on_router "UPDATE proj SET n = $2 WHERE id = $1" && wait_until 60 has_result "$CELL_1_DSN" "$read_sql" t || exit
  stop_node cell-2 INT
  rm -rf "$cluster_directory/cell-2/data" && mv "$work_directory/backup" "$cluster_directory/cell-2/data" || exit
  restart_processes
  wait_until 60 has_result "$CELL_1_DSN" "$read_sql" f
}
restore_rows() {
  cellshift move restore 1 --dsn "$CELL_1_DSN" --timeout 60s || cellshift move restore 1 --dsn "$CELL_1_DSN" --confirm all --timeout 60s
}
lose_update $((${CONTROL:-0} ? 2 : 1)) 111
restore_rows >/dev/null 2>&1 && has_result "$(get_router_dsn 1)" "SELECT max(n) FROM proj" 111 || exit
lose_update 1 222
restore_rows 2>/dev/null | tail -6; echo "exit status of move restore: ${PIPESTATUS[0]}"
expect_equal "preserved rows with n = 222" 1 "$(run_sql "$CELL_1_DSN" "SELECT count(*) FROM cellshift.copy_audit_difference stored WHERE stored::text LIKE '%,222,%'")"
expect_equal "n of row 1 after move restore" 222 "$(run_on_router "SELECT n FROM proj WHERE id = 1")"
finish_case
