#!/usr/bin/env bash
# CREATE OR REPLACE FUNCTION makes an existing login trigger create a temporary table. Requires PostgreSQL 17 or later. No tenant moves.
# Expected: a client that logs in after the documented 3 s, and after the 5 s of the login cache, has that table, as on a direct connection.
# CONTROL=1 also recreates the event trigger, which changes its OID.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
start_cluster; create_fixture
trigger_sql="CREATE EVENT TRIGGER on_login ON login EXECUTE FUNCTION on_login()"
define_function() {
  run_as_admin_on_cells "CREATE OR REPLACE FUNCTION on_login() RETURNS event_trigger LANGUAGE plpgsql AS \$\$ BEGIN IF session_user = 'app' THEN $1; END IF; END \$\$"
}
define_function "SET work_mem = '7MB'"
run_as_admin_on_cells "$trigger_sql"
register_cells
start_extra_router
expect_equal "setting of the first function" 7MB "$(try_sql "$(get_router_dsn 1)" "SELECT current_setting('work_mem') FROM org LIMIT 1")"
define_function "CREATE TEMP TABLE session_context AS SELECT 1 AS value"
! is_control || run_as_admin_on_cells "DROP EVENT TRIGGER on_login; $trigger_sql"
# A request starts the router's refresh of the catalog state. The cache of the login state must expire after the last login.
open_session earlier "$(get_router_dsn 2)"; close_session earlier
sleep 6
expect_equal "direct connection" 1 "$(try_sql "$CELL_1_APP_DSN" "TABLE session_context")"
expect_equal "routed connection" 1 "$(try_sql "$(get_router_dsn 1)" "TABLE session_context")"
finish_case
