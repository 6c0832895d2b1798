#!/usr/bin/env bash
# A login trigger derives a setting from a startup option, which it reads through a view. No tenant moves.
# Expected: the value of a direct connection. Requires PostgreSQL 17. CONTROL=1 reads the option in the trigger's own text.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
start_cluster; create_fixture
expression="coalesce(current_setting('shop.user_region', true), 'none')"
source_sql="SELECT region FROM public.session_context"; is_control && source_sql="SELECT $expression"
run_as_admin_on_cells "CREATE VIEW session_context AS SELECT $expression AS region" "GRANT SELECT ON session_context TO PUBLIC" \
  "CREATE FUNCTION assign_region() RETURNS event_trigger LANGUAGE plpgsql AS \$\$BEGIN PERFORM set_config('shop.region', ($source_sql), false); END\$\$" \
  "CREATE EVENT TRIGGER assign_region ON login EXECUTE FUNCTION assign_region()"
register_cells
export PGOPTIONS='-c shop.user_region=west'
expect_equal "value on a direct connection" west "$(try_sql "$CELL_1_APP_DSN" "SHOW shop.region")"
expect_equal "value on a routed connection" west "$(try_sql "$(get_router_dsn 1)" "SHOW shop.region")"
finish_case
