#!/usr/bin/env bash
# The source fails over to an asynchronous standby that lacks the last inserts of tenant 1, which its paused move has copied.
# The new primary issues those IDs again, to tenant 2, before the controller replaces the share. Tenant 2 then moves too.
# Expected: both moves finish, because the colliding rows no longer exist on the source.
# CONTROL=1 lets the standby receive the inserts.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/ownership.bash"
has_copied_events() { [ "$(run_on_target "SELECT count(*) FROM event")" = 200 ]; }
start_cluster --standbys 1 --replication async
create_fixture
run_on_cells "CREATE TABLE event(id bigserial PRIMARY KEY, org int NOT NULL)"
register_cells
start_ready_move
sleep 2
is_control || kill -STOP "$(run_sql "$CELL_1_DSN" "SELECT pid FROM pg_stat_replication WHERE application_name = 'cell-1-standby-1'")" || exit
run_on_router "INSERT INTO event(org) SELECT 1 FROM generate_series(1, 200)"
wait_until 30 has_copied_events && cellshift move pause 1 >/dev/null && is_prepared=true || is_prepared=false
sleep 1
signal_server cell-1 STOP
kill -KILL $(ps -o pid= --ppid "$(get_pid cell-1)") "$(get_pid cell-1)"
$is_prepared || exit
# The suspension only makes the order of the insert and the controller's next check deterministic.
kill -STOP "$(get_pid controller-1)"
cellshift local promote cell-1 --dir "$cluster_directory" >/dev/null && wait_until 30 run_sql "$(get_router_dsn 2)" "SELECT FROM event" &&
  run_sql "$(get_router_dsn 2)" "INSERT INTO event(org) SELECT 2 FROM generate_series(1, 5)" || is_prepared=false
kill -CONT "$(get_pid controller-1)"
$is_prepared || exit
restart_processes
wait_until 20 cellshift move start 2 --to cell-2 || exit
cellshift move wait 2 --timeout 20s >/dev/null 2>&1
cellshift move resume 1 >/dev/null || exit
run_cutover
cellshift move wait 2 --timeout 60s >/dev/null 2>&1
expect_equal "move of tenant 2" moved "$(get_move_field phase 2)$(get_move_field error 2 | grep -m1 'collision:' | sed 's/^/: /')"
expect_equal_tables event
finish_case
