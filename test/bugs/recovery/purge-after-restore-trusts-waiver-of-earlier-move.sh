#!/usr/bin/env bash
# The authority's backup has a waived audit. Afterwards the tenant is reverted and moved again. One outage destroys the authority and the
# owner's last write, which only the old copy still has. The operator restores the authority, and purges.
# Expected (docs/recovery.md, "A purge first audits each old copy again"): the row is preserved, or stays in the old copy.
# CONTROL=1 does not waive the first move's audit.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/operator_functions.bash"
start_cluster
data_directory=$cluster_directory/cell-2/data
create_fixture
register_cells
move_and_audit() { cellshift move start 1 --to cell-2 --wait --timeout 60s >/dev/null && cellshift move audit 1 --timeout 60s >/dev/null || exit; }
move_and_audit
if [ -z "${CONTROL:-}" ]; then
  kill_process mover-1 # The next audit then cannot finish before the waiver.
  cellshift move audit 1 --timeout 2s >/dev/null 2>&1
  cellshift move audit 1 --waive | grep -q waived || exit
  restart_processes
fi
cellshift backup "$work_directory/authority.backup" >/dev/null && cellshift move revert 1 --timeout 60s >/dev/null || exit
move_and_audit
stop_owner() { kill -INT "$(get_pid cell-2)" && wait_until 60 flock -n -s "$cluster_directory/cell-2.pid" true || exit; }
count_row() { run_sql "$1" "SELECT count(*) FROM proj WHERE id = 77"; }
has_replicated_row() { [ "$(count_row "$CELL_1_DSN")" = 1 ]; }
has_preserved_row() { [ "$(run_sql "$CELL_1_DSN" "SELECT count(*) > 0 FROM cellshift.copy_audit_difference")" = t ]; }
stop_owner
cp -a "$data_directory" "$work_directory/owner_backup" || exit
restart_processes
wait_until 30 run_on_router "INSERT INTO proj(id, org) VALUES (77, 1) ON CONFLICT DO NOTHING" && wait_until 60 has_replicated_row || exit

kill_process mover-1
kill_process controller-1
stop_owner
rm -rf "$data_directory" && mv "$work_directory/owner_backup" "$data_directory" || exit
rm -rf "${cluster_directory:?}/controller-1"
restart_processes
cellshift restore "$work_directory/authority.backup" --trust-restarted-cells >/dev/null || exit
wait_until 20 has_preserved_row
cellshift move purge 1 --timeout 60s 2>&1 | tail -1
expect_equal "row 77 after the purge" kept "$(has_replicated_row || has_preserved_row && echo kept || echo deleted)"
finish_case
