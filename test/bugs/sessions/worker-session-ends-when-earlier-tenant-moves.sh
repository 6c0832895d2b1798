#!/usr/bin/env bash
# A worker of tenant 2 listens for jobs. It has once run a transaction of tenant 1 with pg_advisory_xact_lock, which left no state.
# Tenant 1 moves while the worker has an open transaction of tenant 2.
# Expected: the transaction of tenant 2 commits.
# CONTROL=1 omits pg_advisory_xact_lock.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
start_cluster
create_fixture
register_cells
lock_sql="SELECT pg_advisory_xact_lock(7)"
is_control && lock_sql="SELECT 1"
open_session worker "$(get_router_dsn 2)"
run_in_session worker "LISTEN jobs; BEGIN; SET LOCAL cellshift.tenant = '1'; $lock_sql; UPDATE proj SET n = 1 WHERE id = 1; COMMIT" >/dev/null || exit
start_ready_move
[ "$(run_in_session worker "BEGIN; UPDATE proj SET n = 2 WHERE id = 3 RETURNING n")" = 2 ] || exit
run_cutover
sleep 1
expect_equal "errors of the commit of tenant 2" "" "$(run_in_session worker COMMIT | head -1)"
expect_equal "row of tenant 2" 2 "$(run_sql "$(get_router_dsn 2)" "SELECT n FROM proj WHERE id = 3")"
close_session worker
finish_case
