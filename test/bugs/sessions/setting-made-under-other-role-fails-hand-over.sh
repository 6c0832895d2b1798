#!/usr/bin/env bash
# A session takes a role that may change log_min_duration_statement, and changes it. Role and setting must follow the
# session to the new cell, and RESET ALL must work there. CONTROL=1 runs no cutover.
. "$(dirname "$0")/../lib.sh"
start_cluster; create_fixture
run_as_admin_on_cells "CREATE ROLE operator" "GRANT operator TO app WITH INHERIT FALSE" "GRANT SELECT ON proj TO operator" "GRANT SET ON PARAMETER log_min_duration_statement TO operator"
register_cells; start_ready_move
cutover_command="cellshift move cutover 1 --timeout 60s >/dev/null 2>&1"; [ -z "${CONTROL:-}" ] || cutover_command=true
results=$(psql -XqAt "$(get_router_dsn 1)" 2>&1 <<SQL
SET ROLE operator;
SET log_min_duration_statement = '5s';
\\! $cutover_command
SELECT path, current_setting('log_min_duration_statement') FROM proj WHERE id = 1;
RESET ALL;
SQL
)
[ -n "${CONTROL:-}" ] || require_phase moved 1s
expect_equal "results after the cutover" "a|5s" "$results"
finish_case
