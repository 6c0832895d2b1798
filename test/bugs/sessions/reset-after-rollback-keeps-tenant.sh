#!/usr/bin/env bash
# A pooled connection has the startup tenant 1, and a request has run SET cellshift.tenant = 2 and left a transaction open.
# The pool cleans it with the query string "ROLLBACK; RESET ALL", which succeeds. Tenant 1 has moved to cell-2, and has been updated there.
# Expected: the connection has tenant 1 again, and reads its current row. A connection without a startup tenant has none.
# CONTROL=1 sends ROLLBACK and RESET ALL separately.
. "$(dirname "$0")/../lib.sh"
cleanup=("ROLLBACK; RESET ALL")
[ "${CONTROL:-}" = 1 ] && cleanup=("ROLLBACK" "RESET ALL")
start_cluster
create_fixture
register_cells
export PGOPTIONS='-c cellshift.session_tenant=on'
start_ready_move
run_cutover
cellshift move purge 1 >/dev/null 2>&1 || exit
run_on_router "UPDATE proj SET n = 7 WHERE id = 1" || exit
request=("SET cellshift.tenant = 2" "BEGIN" "SELECT FROM proj WHERE false" "${cleanup[@]}")
expect_equal "tenant after the reset" 1 "$(run_on_router "${request[@]}" "SHOW cellshift.tenant")"
expect_equal "row of tenant 1 after the reset" 7 "$(run_on_router "${request[@]}" "SELECT n FROM proj WHERE id = 1")"
expect_equal "tenant of a connection without a startup tenant" "" "$(run_sql "$ROUTER_1_DSN" "${request[@]}" "SELECT current_setting('cellshift.tenant', true)")"
finish_case
