#!/usr/bin/env bash
# A client of the package direct has cached the route of tenant 1, and its idle connections have expired. The tenant moves to cell-2.
# Then cell-1 refuses the application's logins: first at its connection limit, and then because the operator has revoked the login. The controllers are up.
# Expected: RunTransaction looks the route up and runs on cell-2, as docs/direct-connections.md prescribes for "No connection".
# CONTROL=1 leaves the logins of cell-1 unchanged. Requires go, and the checkout in SOURCE_DIRECTORY or the working directory.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/direct_client.bash"
build_direct_client
start_cluster
create_fixture
register_cells
start_direct_client "pool_max_conn_idle_time=500ms pool_health_check_period=200ms"
query="SELECT path FROM proj WHERE id = 1"
run_direct "$query"
[ "$direct_result" = a ] || exit
start_ready_move
run_cutover
sleep 2
for role_option in "CONNECTION LIMIT 0" "CONNECTION LIMIT -1 NOLOGIN"; do
  [ "${CONTROL:-}" = 1 ] || run_sql "$CELL_1_DSN" "ALTER ROLE app $role_option" || exit
  for attempt in 1 2 3; do
    run_direct "$query"
    expect_equal "transaction $attempt with $role_option on the previous cell" a "$direct_result"
    sleep 1
  done
done
finish_case
