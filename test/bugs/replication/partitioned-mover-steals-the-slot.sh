#!/usr/bin/env bash
# The mover of a move loses its link to the controllers, and still reaches the cells. Its job goes to another mover.
# Expected: the superseded mover has no effect. Its successor keeps the source's slot, and finishes this move and another tenant's.
# CONTROL=1 kills the first mover instead.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/ownership.bash"
start_cluster
create_fixture
run_on_source "INSERT INTO proj(id, org, body) SELECT i, 1 + i % 2, repeat('x', 200) FROM generate_series(100, 200000) AS i" || exit
register_cells
stop_mover
start_proxy "${CELLSHIFT_ENDPOINTS/\/\////@}" unused true
proxy_pid=$!
CELLSHIFT_ENDPOINTS=${proxy_dsn/@/} cellshift mover --name partitioned --listen "127.0.0.1:$((${BASE_PORT:-0} ? ${BASE_PORT:-0} + 28 : 0))" 2>"$work_directory/partitioned.log" &
mover_pid=$!
disown "$mover_pid" "$proxy_pid"
trap 'kill -KILL $mover_pid $proxy_pid 2>/dev/null; report_result' EXIT
start_writer "UPDATE proj SET n = n + 1 WHERE id = 1"
start_move --unthrottled
cellshift move wait 1 --phase ready --timeout 90s >/dev/null 2>&1 || exit
restart_processes
if is_control; then kill -KILL "$mover_pid"; else kill -STOP "$proxy_pid"; fi
sleep 8
start_time=$SECONDS
cellshift move start 2 --to cell-2 --max-rate 1MB >/dev/null || exit
reader_count=$(for _ in {1..60}; do
  run_sql "$CELL_1_DSN" "SELECT active_pid FROM pg_replication_slots WHERE active"; sleep 0.25
done | sort -u | wc -l)
((reader_count <= 4)) || record_failure "readers of the source's slot: $reader_count in about 15 s, expected at most 4"
cellshift move cutover 1 --timeout 60s >/dev/null 2>&1
cellshift move wait 2 --timeout 120s >/dev/null 2>&1
echo "after $((SECONDS - start_time)) s, mover-1 has restarted its jobs $(grep -c 'job will resume' "$cluster_directory/mover-1.log") times"
for tenant in 1 2; do expect_equal "phase of tenant $tenant" moved "$(get_move_field phase $tenant)"; done
stop_writer
expect_equal "acknowledged writes" "$acknowledged_count" "$(run_on_router "SELECT n FROM proj WHERE id = 1")"
finish_case
