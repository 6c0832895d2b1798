#!/usr/bin/env bash
# The owner of a moved tenant is restored to a time after the move, so that only the old copy has one acknowledged row.
# The purge is requested before a mover runs again. Expected: the row is preserved or stays in the old copy.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/operator_functions.bash"
start_cluster
data_directory=$cluster_directory/cell-2/data
create_fixture
register_cells
cellshift move start 1 --to cell-2 --wait --timeout 60s >/dev/null && cellshift move audit 1 --timeout 60s >/dev/null || exit
stop_owner() { kill -INT "$(get_pid cell-2)" && wait_until 60 flock -n -s "$cluster_directory/cell-2.pid" true || exit; }
count_row() { run_sql "$1" "SELECT count(*) FROM proj WHERE id = 77"; }
has_replicated_row() { [ "$(count_row "$CELL_1_DSN")" = 1 ]; }
has_preserved_row() { [ "$(run_sql "$CELL_1_DSN" "SELECT count(*) > 0 FROM cellshift.copy_audit_difference")" = t ]; }
stop_owner
cp -a "$data_directory" "$work_directory/owner_backup" || exit
restart_processes
wait_until 30 run_on_router "INSERT INTO proj(id, org) VALUES (77, 1) ON CONFLICT DO NOTHING" && wait_until 60 has_replicated_row || exit

kill_process mover-1
stop_owner
rm -rf "$data_directory" && mv "$work_directory/owner_backup" "$data_directory" || exit
cellshift move purge 1 --timeout 1s >/dev/null 2>&1
[ "$(get_move_field phase)" = purging ] || exit
restart_processes
has_purge_ended() { [ "$(get_move_field phase)" != purging ]; }
wait_until 90 has_purge_ended || record_failure "the purge does not end: $(get_move_field waiting_for)"
expect_equal "row 77 after the purge" kept "$(has_replicated_row || has_preserved_row && echo kept || echo deleted)"
finish_case
