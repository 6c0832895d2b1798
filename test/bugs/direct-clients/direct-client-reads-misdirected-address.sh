#!/bin/bash
# While cell-1 is stopped, its address leads to a cell of another fleet, which has a different tenant 1. A client of the package direct reads a project of tenant 1.
# Expected: an error, or the tenant's own project. CONTROL=1 restarts cell-1 instead. Requires go, and the checkout in SOURCE_DIRECTORY or around this file.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/ownership.bash"
. "$(dirname "$0")/../support/direct_client.bash"
other_directory=$work_directory/other
stop_other_fleet() { cellshift local down --dir "$other_directory" --delete >/dev/null 2>&1; }
trap 'stop_other_fleet; report_result' EXIT
build_direct_client
cluster_directory=$other_directory BASE_PORT=$((${BASE_PORT:-0} ? ${BASE_PORT:-0} + 20 : 0)) start_cluster
create_fixture
register_cells
run_on_router "UPDATE proj SET path = 'of the other fleet' WHERE id = 1" || exit
other_cell_dsn=$CELL_1_DSN

start_cluster
create_fixture
register_cells
password=${CELL_1_APP_DSN#*://app:}
run_sql "$other_cell_dsn" "ALTER ROLE app PASSWORD '${password%%@*}'" && run_on_router "SELECT FROM org" || exit
stop_process cell-1 INT
if is_control; then
  restart_processes
else
  "$PYTHON" "$support_directory/statement_proxy.py" "$(get_port "$CELL_1_DSN")" "$(get_port "$other_cell_dsn")" "$work_directory" unused true &
  wait_until 20 test -s "$work_directory/proxy_port" || exit
fi
start_direct_client
trap 'stop_direct_client; stop_other_fleet; report_result' EXIT
run_direct "SELECT path FROM proj WHERE id = 1" || exit
if [[ $direct_result = error:* ]] && ! is_control; then echo "$direct_result"; finish_case; fi
expect_equal "path of the tenant's project" a "$direct_result"
finish_case
