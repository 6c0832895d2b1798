#!/usr/bin/env bash
# The application's role cannot read pg_proc. A login trigger assigns a custom setting. Requires PostgreSQL 17 or later.
# Expected: the first client of a new router stores the trigger's value, as on a direct connection. CONTROL=1 omits the REVOKE.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
start_cluster; create_fixture
run_as_admin_on_cells "CREATE FUNCTION on_login() RETURNS event_trigger LANGUAGE plpgsql AS \$\$ BEGIN SET app.region = 'eu'; END \$\$" \
  "CREATE EVENT TRIGGER on_login ON login EXECUTE FUNCTION on_login()"
register_cells
is_control || run_as_admin_on_cells "REVOKE SELECT ON pg_catalog.pg_proc FROM PUBLIC"
wait_until 60 has_result "$CELL_1_DSN" "SELECT starts_with(catalog_state, versions.code_version || ' ') FROM cellshift.code_summary, cellshift.catalog_version AS versions" t || exit
start_extra_router
update_sql="UPDATE proj SET body = current_setting('app.region', true) WHERE id = 1 RETURNING body"
expect_equal "direct connection" eu "$(try_sql "$CELL_1_APP_DSN" "$update_sql")"
expect_equal "routed connection" eu "$(try_sql "$(get_router_dsn 1)" "$update_sql")"
finish_case
