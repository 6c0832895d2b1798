#!/usr/bin/env bash
# An asynchronous standby in the target's DSN is stopped before the move.
# Expected: the purge keeps the old copy until that standby has the tenant, and then finishes. Control: the standby keeps running.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
start_cluster --standbys 1 --replication async --pg-setting wal_sender_timeout=10s
create_fixture
register_cells
sleep 3
is_control || stop_node cell-2-standby-1 INT
start_ready_move
run_cutover
cellshift move audit 1 --timeout 60s >/dev/null || exit
query="SELECT count(*) FROM proj WHERE org = 1"
if ! is_control; then
  cellshift move purge 1 --timeout 20s >/dev/null 2>&1
  expect_equal "projects of the old copy while the standby is stopped" 2 "$(run_on_source "$query")"
  restart_processes
fi
cellshift move purge 1 --timeout 120s >/dev/null
expect_equal "projects of the old copy after the purge" 0 "$(run_on_source "$query")"
finish_case
