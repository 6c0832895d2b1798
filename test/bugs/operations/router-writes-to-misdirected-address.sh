#!/usr/bin/env bash
# While cell-1 is stopped, its address leads to the server of cell-2. A client names cell-1, and writes to a local table.
# Expected: the router refuses it, and serves it again when cell-1 has returned.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/ownership.bash"
start_cluster
create_fixture
run_on_cells "CREATE TABLE job(id int)"
register_cells 'public.job: local'
cell_dsn=$(get_router_dsn cell%3Acell-1)
run_sql "$cell_dsn" "INSERT INTO job VALUES (1)" || exit
stop_process cell-1 INT
mkdir "$work_directory/proxy"
"$PYTHON" "$support_directory/statement_proxy.py" "$(get_port "$CELL_1_DSN")" "$(get_port "$CELL_2_DSN")" "$work_directory/proxy" unused true &
wait_until 20 test -s "$work_directory/proxy/proxy_port" || exit
for _ in 1 2 3; do run_sql "$cell_dsn" "INSERT INTO job VALUES (2)"; done
touch "$work_directory/proxy/stop"; wait
expect_equal "jobs on cell-2" 0 "$(run_on_target "SELECT count(*) FROM job")"
restart_processes
wait_until 30 run_sql "$cell_dsn" "SELECT FROM job"
expect_equal "jobs on cell-1" 1 "$(run_sql "$cell_dsn" "SELECT count(*) FROM job" 2>&1)"
finish_case
