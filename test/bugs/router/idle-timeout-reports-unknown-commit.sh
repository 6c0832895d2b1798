#!/usr/bin/env bash
# https://github.com/pgdogdev/pgdog/pull/839 , https://github.com/pgbouncer/pgbouncer/issues/347: a pooler replaces the server's FATAL error.
# idle_in_transaction_session_timeout ends a transaction before its client sends COMMIT. The error must say that it is rolled back
# (25P03 or 08006), and not 08007, which docs/router.md reserves for a possible commit.
# CONTROL=1 sends a query instead of COMMIT.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
statement=COMMIT; [ -z "${CONTROL:-}" ] || statement="SELECT 1"
start_cluster; create_fixture; register_cells
open_session client "$(get_router_dsn 1)"
backend_pid=$(run_in_session client "BEGIN; UPDATE proj SET n = 1 WHERE id = 1" && run_sql "$CELL_1_DSN" "SELECT pid FROM pg_stat_activity WHERE usename = 'app' AND backend_xid IS NOT NULL") || exit
run_in_session client "SET idle_in_transaction_session_timeout = '100ms'" >/dev/null
wait_until 30 is_process_gone "$backend_pid" || exit
error_code=$(run_in_session client "$statement" | grep -oP 'FATAL: +\K\w{5}' | head -1)
[ -n "$error_code" ] && [ "$(run_on_source "SELECT n FROM proj WHERE id = 1")" = 0 ] || exit
[[ $error_code =~ 25P03|08006 ]] || record_failure "SQLSTATE of $statement: expected 25P03 or 08006, got $error_code"
finish_case
