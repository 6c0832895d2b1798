#!/usr/bin/env bash
# The cells hide the functions' source from the application with REVOKE SELECT ON pg_proc FROM PUBLIC. No tenant moves.
# Expected: a new router serves the application, as a direct connection does, also once a login trigger exists.
# CONTROL=1 omits the REVOKE.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
start_cluster; create_fixture; register_cells
is_control || run_as_admin_on_cells "REVOKE SELECT ON pg_catalog.pg_proc FROM PUBLIC"
stop_node router-1 TERM; restart_processes
update_sql="UPDATE proj SET n = 1 WHERE id = 1 RETURNING n"
expect_equal "direct connection" 1 "$(try_sql "$CELL_1_APP_DSN" "$update_sql")"
for index in 1 2; do expect_equal "routed connection $index" 1 "$(try_sql "$(get_router_dsn 1)" "$update_sql")"; done
run_as_admin_on_cells "CREATE FUNCTION public.set_zone() RETURNS event_trigger LANGUAGE plpgsql AS 'BEGIN SET TimeZone = ''Asia/Tokyo''; END'" \
  "CREATE EVENT TRIGGER set_zone ON login EXECUTE FUNCTION public.set_zone()"
stop_node router-1 TERM; restart_processes
expect_equal "time zone of a routed connection" Asia/Tokyo "$(try_sql "$(get_router_dsn 1)" "SHOW TimeZone")"
finish_case
