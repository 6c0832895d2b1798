#!/usr/bin/env bash
# A pooled session last served tenant 2, which stays. Its next transaction names tenant 1 after BEGIN, as psycopg and JDBC do without autocommit.
# The transaction begins during the move, reads, and writes after the cutover. It meets every condition of a replay in docs/router.md.
# Expected: the router replays the transaction on the new owner, and it commits.
# CONTROL=1 gives the session no earlier tenant.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
start_cluster
create_fixture
register_cells
export PGOPTIONS='-c cellshift.session_tenant=on'
start_ready_move
sleep 1
open_session client "$ROUTER_1_DSN"
is_control || run_in_session client "SET cellshift.tenant = '2'" || exit
[ "$(run_in_session client "BEGIN; SET cellshift.tenant = '1'; SELECT n FROM proj WHERE id = 1")" = 0 ] || exit
run_cutover
expect_equal "write after the cutover" 1 "$(run_in_session client "UPDATE proj SET n = n + 1 WHERE id = 1 RETURNING n; COMMIT")"
close_session client
finish_case
