#!/usr/bin/env bash
# Without a tenant, a guarded role runs set_config('role', 'none', true), and calls a function that only assigns a custom setting, in one pipeline.
# Expected: no error, as on a direct connection. CONTROL=1 omits the assignment of the role.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
. "$(dirname "$0")/../support/guarded_role.bash"
start_cluster; create_fixture
run_on_cells "CREATE FUNCTION assign_user() RETURNS text LANGUAGE plpgsql AS \$\$ BEGIN RETURN set_config('shop.user_id', '1', true); END \$\$"
register_cells; guard_app_role
dsn=$(get_cell_router_dsn cell-1)
wait_until 60 has_result "$dsn" "SELECT current_user <> session_user" t || exit
result=$("$PYTHON" - "$dsn" "${CONTROL:-0}" <<'PYTHON'
import sys, psycopg
session = psycopg.connect(sys.argv[1], autocommit=True)
try:
    with session.pipeline():
        session.execute("SELECT 1")
        if sys.argv[2] != "1":
            session.execute("SELECT set_config('role', 'none', true)")
        session.execute("SELECT assign_user()")
    print("none")
except Exception as error: # psycopg does not expect an error after the last result.
    print(getattr(error, "sqlstate", None) or type(error).__name__)
PYTHON
) || exit
expect_equal "error of the pipeline" none "$result"
finish_case
