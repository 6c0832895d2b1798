#!/usr/bin/env bash
# Expected: a cutover waits while the router cannot log in to the target. Here the role's password has expired on both cells, and an open
# session keeps working on the router's pooled connection to the source. CONTROL=1 lets it expire only on the target.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
start_cluster; create_fixture; register_cells
"$PYTHON" -u -c '
import os, sys, time, psycopg
connection = psycopg.connect(sys.argv[1], autocommit=True)
while not os.path.exists(sys.argv[2]):
    try: connection.execute("UPDATE proj SET n = n + 1 WHERE id = 1"); print("ok")
    except psycopg.Error as error: print(error.sqlstate, str(error).splitlines()[0])
    time.sleep(0.05)' "$(get_router_dsn 1)" "$work_directory/stop" >"$work_directory/client.log" &
# wait_for_results COUNT waits for COUNT more results of the client.
wait_for_results() {
  local line_count; line_count=$(($(wc -l <"$work_directory/client.log") + $1))
  wait_until 60 awk "END { exit NR < $line_count }" "$work_directory/client.log"
}
wait_for_results 5 || exit
run_sql "$CELL_2_DSN" "ALTER ROLE app VALID UNTIL '2000-01-01'" || exit
is_control || run_sql "$CELL_1_DSN" "ALTER ROLE app VALID UNTIL '2000-01-01'" || exit
start_ready_move; wait_for_results 200
grep -m1 -v '^ok' "$work_directory/client.log" && exit
cellshift move cutover 1 --timeout 15s >/dev/null 2>&1
echo "phase $(get_move_field phase), waiting for: $(get_move_field waiting_for)"
wait_for_results 3
expect_equal "first error of the open session" "" "$(grep -m1 -v '^ok' "$work_directory/client.log")"
finish_case
