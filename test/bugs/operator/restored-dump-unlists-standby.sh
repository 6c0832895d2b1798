#!/usr/bin/env bash
# The database of cell-1 is restored from a dump that precedes the last restart of its standby. No server or controller restarts afterwards.
# Expected (docs/internals/fence.md): check_owner passes on the standby, which the cell's DSN lists.
# CONTROL=1 does not restart the standby after the dump.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../documented/helpers.bash"
start_cluster --standbys 1
create_fixture
register_cells
standby_dsn=$(get_server_dsn "$CELL_1_APP_DSN" 2) check="SELECT cellshift.check_owner('1')"
wait_until 30 has_result "$standby_dsn" "$check" "" || exit
pg_dump -f "$work_directory/dump.sql" "$CELL_1_DSN" || exit
is_control || { stop_node cell-1-standby-1 INT; restart_processes; }
wait_until 30 has_result "$standby_dsn" "$check" "" || exit

run_sql "${CELL_1_DSN/\/app\?//postgres?}" "DROP DATABASE app WITH (FORCE)" "CREATE DATABASE app OWNER app TEMPLATE template0" || exit
run_sql "$CELL_1_DSN" <"$work_directory/dump.sql" >/dev/null || exit
wait_until 30 has_result "$CELL_1_APP_DSN" "$check" "" || exit
wait_until 30 has_result "$standby_dsn" "$check" ""
expect_equal "guarded read on the standby" "" "$(run_sql "$standby_dsn" "$check" 2>&1 | head -1)"
finish_case
