#!/usr/bin/env bash
# The only mover hangs while it copies an immutable row. A resident of the target inserts the same content, and must not
# wait for the mover after its lease has lapsed. CONTROL=1 does not suspend the mover.
. "$(dirname "$0")/../lib.sh"
start_cluster
create_fixture
run_on_cells "CREATE TABLE blob(digest text PRIMARY KEY); CREATE TABLE attachment(id int PRIMARY KEY, org int NOT NULL, digest text REFERENCES blob)"
run_on_target "INSERT INTO org VALUES (3)" || exit
register_cells 'public.blob: {kind: shared, immutable: true}'
start_ready_move
wait_for_target_session() {
  for _ in {1..300}; do
    [ "$(run_sql "$CELL_2_DSN" "SELECT count(*) FROM pg_stat_activity WHERE $1")" != 0 ] && return
    sleep 0.1
  done
  exit
}
insert_sql="INSERT INTO blob VALUES ('abc') ON CONFLICT DO NOTHING"
# This transaction only keeps the mover in its insertion until the signal has been sent.
run_on_target BEGIN "$insert_sql" "\\! until [ -e $work_directory/stop ]; do sleep 0.05; done" ROLLBACK &
blocker_pid=$!
wait_for_target_session "usename = 'app' AND backend_xid IS NOT NULL AND state = 'idle in transaction'"
run_on_router "$insert_sql; INSERT INTO attachment VALUES (1, 1, 'abc')" || exit
wait_for_target_session "wait_event = 'transactionid'"
mover_pid=$(head -1 "$cluster_directory/mover-1.pid" | grep -oE '[0-9]+' | head -1)
[ "${CONTROL:-}" = 1 ] || kill -STOP "$mover_pid"
touch "$work_directory/stop"; wait "$blocker_pid"
sleep 3
expect_equal "errors of the resident's insertion" "" "$(run_sql "$(get_router_dsn 3)" "SET statement_timeout = '20s'" "$insert_sql" 2>&1 | head -1)"
kill -CONT "$mover_pid"
finish_case
