#!/usr/bin/env bash
# A login trigger assigns a custom setting the value that is also the role's default. A client has another value in its startup options.
# Expected: the trigger's value, as on a direct connection. No tenant moves.
# Requires PostgreSQL 17. CONTROL=1 omits the role's default.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
start_cluster; create_fixture
is_control || run_as_admin_on_cells "ALTER ROLE app SET shop.region = 'east'"
run_as_admin_on_cells "CREATE FUNCTION assign_region() RETURNS event_trigger LANGUAGE plpgsql AS \$\$BEGIN SET shop.region = 'east'; END\$\$" \
  "CREATE EVENT TRIGGER assign_region ON login EXECUTE FUNCTION assign_region()"
register_cells
export PGOPTIONS='-c shop.region=west'
expect_equal "value on a direct connection" east "$(try_sql "$CELL_1_APP_DSN" "SHOW shop.region")"
expect_equal "value on a routed connection" east "$(try_sql "$(get_router_dsn 1)" "SHOW shop.region")"
finish_case
