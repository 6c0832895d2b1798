#!/usr/bin/env bash
# The owner loses an update and two inserts in a restore. Before a mover runs again, the tenant updates that row, and reuses one lost key and one lost unique value.
# Expected: the three lost rows are preserved before the rounds replace them. CONTROL=1 omits the writes after the restore.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
. "$(dirname "$0")/../support/restored_cell.bash"
start_cluster
create_fixture
register_cells
cellshift move start 1 --to cell-2 --wait --timeout 60s >/dev/null && cellshift move audit 1 --timeout 60s >/dev/null || exit
copy_cell_files cell-2
count_sql="SELECT count(*) FROM proj WHERE body = 'lost'"
wait_until 30 run_on_router "UPDATE proj SET body = 'lost' WHERE id = 1; INSERT INTO proj(id, org, path, body) VALUES (10, 1, 'x', 'lost'), (11, 1, 'y', 'lost') ON CONFLICT DO NOTHING" &&
  wait_until 60 has_result "$CELL_1_DSN" "$count_sql" 3 || exit
stop_node mover-1 KILL
restore_cell_files cell-2 "$CELL_2_DSN"
is_control || wait_until 30 run_on_router "UPDATE proj SET n = 1 WHERE id = 1; INSERT INTO proj(id, org, path) VALUES (10, 1, 'y') ON CONFLICT DO NOTHING" || exit
stop_restored_cell cell-2
restart_processes
wait_until 90 has_result "$CELL_1_DSN" "$count_sql" 0 && cellshift move purge 1 --timeout 90s >/dev/null || exit
expect_equal "preserved rows" 3 "$(run_sql "$CELL_1_DSN" "SELECT count(*) FROM cellshift.copy_audit_difference, unnest(old_rows::proj[]) WHERE body = 'lost'")"
finish_case
