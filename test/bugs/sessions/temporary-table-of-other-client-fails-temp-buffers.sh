#!/usr/bin/env bash
# One client uses a temporary table with ON COMMIT DROP. Another has set temp_buffers for its session, and then gets that client's backend.
# PostgreSQL refuses a change of temp_buffers in a process that has accessed a temporary table.
# Expected: the other clients' statements succeed.
# CONTROL=1 omits the temporary table.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
use_temporary_table() {
  local sql="CREATE TEMPORARY TABLE staging ON COMMIT DROP AS SELECT 1"
  is_control && sql="SELECT 1"
  run_sql "$(get_router_dsn 2)" "$sql" >/dev/null || exit
}
start_cluster
create_fixture
register_cells
start_extra_router --pool-size 1 --tenant-pool-size 1
sleep 3 # The router can replace its first backends after its first reads of the catalog.
open_session client "$(get_router_dsn 1)"
run_in_session client "SET temp_buffers = '64MB'" || exit
sleep 2
use_temporary_table
expect_equal "query of a session with temp_buffers" 2 "$(run_in_session client "SELECT count(*) FROM proj WHERE org = 1")"
close_session client
use_temporary_table
expect_equal "first statement of a new session" "" "$(try_sql "$(get_router_dsn 1)" "SET temp_buffers = '64MB'")"
finish_case
