#!/usr/bin/env bash
# The tenant sends a whole transaction in one query string, through a router. It reads current_query().
# Expected: the result is the string that the client sent.
# CONTROL=1 connects to the cell directly.
. "$(dirname "$0")/../lib.sh"
start_cluster
create_fixture
register_cells
dsn=$(get_router_dsn 1)
[ "${CONTROL:-}" = 1 ] && dsn=$CELL_1_APP_DSN
query_string="BEGIN; SELECT current_query(); COMMIT"
expect_equal "current query" "$query_string" "$(run_sql "$dsn" "$query_string")"
finish_case
