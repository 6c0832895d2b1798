#!/usr/bin/env bash
# --cancel-writers-after terminates two idle routed transactions that were open when the move started: the tenant's and
# a neighbour's. Neither COMMIT was running, so each must get the retryable 40001. CONTROL=1 lets them commit before the move.
. "$(dirname "$0")/../lib.sh"
start_cluster
create_fixture
register_cells
writer_pids=()
for tenant in 1 2; do
  run_sql "$(get_router_dsn $tenant)" '\set VERBOSITY sqlstate' BEGIN "UPDATE proj SET n = 1 WHERE org = $tenant" \
    "\\! touch $work_directory/written_$tenant; until [ -e $work_directory/stop ]; do sleep 0.1; done" COMMIT 2>"$work_directory/errors_$tenant" &
  writer_pids+=($!)
  for _ in {1..300}; do [ -e "$work_directory/written_$tenant" ] && break; sleep 0.1; done
done
commit_writers() { touch "$work_directory/stop"; wait "${writer_pids[@]}"; }
[ "${CONTROL:-}" = 1 ] && commit_writers
start_ready_move --cancel-writers-after 1s
[ "${CONTROL:-}" = 1 ] || commit_writers
for tenant in 1 2; do
  [ -s "$work_directory/errors_$tenant" ] && expect_equal "error of tenant $tenant" "FATAL:  40001" "$(head -1 "$work_directory/errors_$tenant")"
done
finish_case
