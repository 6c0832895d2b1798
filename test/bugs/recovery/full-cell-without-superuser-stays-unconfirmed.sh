#!/usr/bin/env bash
# Cell-1 is added with a prepared role, and has no reserved_connections. It restarts while the controller is paused, and the application takes
# every ordinary connection. Expected: the application's writes succeed again. CONTROL=1 leaves 10 connections free.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
start_cluster --pg-setting max_connections=50; create_fixture
run_sql "$CELL_1_DSN" "CREATE ROLE cellshift LOGIN REPLICATION BYPASSRLS PASSWORD 'secret'" "GRANT app, pg_read_all_stats, pg_signal_backend TO cellshift" \
  "GRANT CREATE ON DATABASE app TO cellshift" "GRANT SET ON PARAMETER session_replication_role TO cellshift" || exit
CELL_1_DSN=postgres://cellshift:secret@${CELL_1_DSN#*@} register_cells 2>/dev/null
is_control && connection_count=37 || connection_count=47
pids=("$(get_node_pid controller-1)" "$(get_node_pid router-1)" "$(get_node_pid mover-1)")
trap 'kill -CONT "${pids[@]}"; wait; report_result' EXIT
kill -STOP "${pids[@]}"; stop_node cell-1 INT
cellshift local start --dir "$cluster_directory" >/dev/null 2>&1 &
result=$("$PYTHON" - "$CELL_1_APP_DSN" "$connection_count" "${pids[0]}" <<'PYTHON'
import os, signal, sys, time, psycopg
pool, deadline = [], time.monotonic() + 60
while len(pool) < int(sys.argv[2]):
    try: pool.append(psycopg.connect(sys.argv[1], autocommit=True))
    except psycopg.OperationalError:
        if time.monotonic() > deadline: raise
        time.sleep(0.1)
os.kill(int(sys.argv[3]), signal.SIGCONT)
for connection in pool[:3]:
    try: connection.execute("UPDATE proj SET n = n + 1 WHERE id = 3"); result = "ok"; break
    except psycopg.Error as error: result = error.sqlstate
print(result)
PYTHON
) || exit
expect_equal "direct write" ok "$result"
finish_case
