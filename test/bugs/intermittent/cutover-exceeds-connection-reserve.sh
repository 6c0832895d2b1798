#!/usr/bin/env bash
# The cells have max_connections=50, of which routers may hold 25 and PostgreSQL reserves 3. Tenant 1 writes eight tables, moves, and is reverted twice.
# Expected: controllers and movers never hold more than the remaining 22 connections of a cell, since the routers' budget falls only afterwards. CONTROL=1 omits the moves.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
start_cluster --pg-setting max_connections=50 --controllers 3
create_fixture
for index in {1..8}; do
  run_on_cells "CREATE TABLE event_$index(id bigserial PRIMARY KEY, org int NOT NULL)"
  write_sql+="INSERT INTO event_$index(org) VALUES (1);"
done
register_cells 2>/dev/null
start_writer "$write_sql"
for dsn in "$CELL_1_DSN" "$CELL_2_DSN"; do
  (until [ -e "$work_directory/stop" ]; do echo "SELECT count(*) FROM pg_stat_activity WHERE backend_type = 'client backend' AND application_name = 'cellshift';"; sleep 0.02; done |
    run_sql "$dsn" >>"$work_directory/counts") &
done
is_control || { cellshift move start 1 --to cell-2 --wait --timeout 60s && cellshift move revert 1 --timeout 60s && cellshift move revert 1 --timeout 60s; } >/dev/null || exit
peak_count=$(sort -n "$work_directory/counts" | tail -1)
((${peak_count:-0} <= 22)) || record_failure "connections of controllers and movers: expected at most 22, got $peak_count"
finish_case
