#!/usr/bin/env bash
# Both databases have tenants with chosen keys at their `cell add`. While the controller is down, a customer signs up with one key on each.
# Later sign_up_cells changes while the cell that it has named is down.
# Expected: one cell accepts each key. `cell add` of the second database is refused until the file names that cell, and stops no sign-up.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
start_cluster
create_fixture
run_on_target "INSERT INTO org VALUES (3)" || exit
declarations=$(trap - EXIT; register_cells $'\nsign_up_cells:' 2>&1 | sed -n '/^---$/,$p')
expect_equal "sign-up after the first cell add" "" "$(try_sql "$CELL_2_APP_DSN" "INSERT INTO org VALUES (4)")"
register_cells $'\nsign_up_cells:\n'"$declarations"

sign_up() { try_sql "$1" "INSERT INTO org VALUES ($2)"; }
stop_node controller-1 KILL
expect_equal "a key of cell-2 on cell-1" "ERROR:  40001" "$(sign_up "$CELL_1_APP_DSN" 4)"
expect_equal "sign-up on cell-1" "" "$(sign_up "$CELL_1_APP_DSN" 9)"
expect_equal "the same key on cell-2" "ERROR:  55000" "$(sign_up "$CELL_2_APP_DSN" 9)"
restart_processes

# The controllers cannot connect to cell-1, whose application keeps its session.
open_session application "$CELL_1_APP_DSN"
maintenance_dsn=${CELL_1_DSN/\/app\?//postgres?}
run_sql "$maintenance_dsn" "ALTER DATABASE app ALLOW_CONNECTIONS false" \
  "SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE datname = 'app' AND usename <> 'app'" >/dev/null || exit
printf '%s\n' 'root: {table: public.org, key: id}' 'default_columns: [org]' 'tables: {public.note: {parent: {column: proj, table: public.proj}}}' \
  'sign_up_cells: [cell-2]' >"$work_directory/tenancy.yaml"
wait_until 60 apply_tenancy "$work_directory/tenancy.yaml" >/dev/null 2>&1 || exit
expect_equal "sign-up on the unreachable cell-1" "" "$(run_in_session application "INSERT INTO org VALUES (10)")"
expect_equal "the same key on cell-2, which the file names" "ERROR:  55000" "$(sign_up "$CELL_2_APP_DSN" 10)"

run_sql "$maintenance_dsn" "ALTER DATABASE app ALLOW_CONNECTIONS true" || exit
wait_until 120 has_result "$CELL_2_APP_DSN" "INSERT INTO org VALUES (11)" "" || record_failure "cell-2 accepts no chosen key"
expect_equal "the key of cell-1 on cell-2" "ERROR:  40001" "$(sign_up "$CELL_2_APP_DSN" 10)"
expect_equal "a new key on cell-1" "ERROR:  55000" "$(sign_up "$CELL_1_APP_DSN" 12)"
finish_case
