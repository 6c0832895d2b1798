#!/usr/bin/env bash
# The tenant sends two statements in one query string, through a router. The second reads current_query().
# Expected: the result is the string that the client sent.
# CONTROL=1 connects to the cell directly.
. "$(dirname "$0")/../lib.sh"
start_cluster
create_fixture
register_cells
dsn=$(get_router_dsn 1)
[ "${CONTROL:-}" = 1 ] && dsn=$CELL_1_APP_DSN
query_string="UPDATE proj SET n = 1 WHERE id = 1; SELECT current_query()"
expect_equal "current query" "$query_string" "$(run_sql "$dsn" "$query_string")"
finish_case
