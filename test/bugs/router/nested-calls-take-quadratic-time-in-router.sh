#!/usr/bin/env bash
# PostgreSQL refuses a statement of 600 kB with 50,000 nested calls at once. Expected: through a router, the refusal takes under 10 s, and the router
# uses under 2 s of CPU time in the 5 s after its client has gone. CONTROL=1 nests another function than set_config.
. "$(dirname "$0")/../lib.sh"
function_name=set_config; [ -z "${CONTROL:-}" ] || function_name=other_name
start_cluster; create_fixture; register_cells
router_pid=$(head -1 "$cluster_directory/router-1.pid" | grep -oE '[0-9]+' | head -1)
get_cpu_seconds() { ps -o times= -p "$router_pid"; }
"$PYTHON" -c "print('SELECT ' + '$function_name(' * 50000 + '1' + ')' * 50000)" >"$work_directory/statement.sql"
get_error() { timeout -s KILL 10 psql -XqAt -v VERBOSITY=sqlstate "$1" <"$work_directory/statement.sql" 2>&1; }
direct_error=$(get_error "$CELL_1_APP_DSN"); [ -n "$direct_error" ] || exit
expect_equal "error through the router within 10 s" "$direct_error" "$(get_error "$(get_router_dsn 1)")"
start_seconds=$(get_cpu_seconds); sleep 5; used_seconds=$(($(get_cpu_seconds) - start_seconds))
((used_seconds < 2)) || record_failure "CPU time of the router in the 5 s after the disconnection: $used_seconds s"
kill -KILL "$router_pid"
finish_case
