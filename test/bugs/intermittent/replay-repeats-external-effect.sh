#!/usr/bin/env bash
# A routed transaction calls a function that inserts a row into another database through dblink. The tenant is cut over, and the transaction continues.
# Expected: one call inserts one row. CONTROL=1 omits the cutover.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
start_cluster
create_fixture
counter_dsn=${CELL_1_DSN/\/app\?//postgres?}
run_sql "$counter_dsn" "CREATE TABLE call(id int)" || exit
run_as_admin_on_cells "CREATE EXTENSION dblink"
run_on_cells "CREATE FUNCTION meter_call() RETURNS text LANGUAGE plpgsql STABLE AS \$\$ BEGIN RETURN dblink_exec('$counter_dsn', 'INSERT INTO call VALUES (1)'); END \$\$"
register_cells
start_ready_move
open_session client "$(get_router_dsn 1)"
run_in_session client "BEGIN; SELECT meter_call()"
is_control || run_cutover
run_in_session client "SELECT count(*) FROM proj WHERE org = 1; COMMIT"
expect_equal "rows of one call" 1 "$(run_sql "$counter_dsn" "SELECT count(*) FROM call")"
finish_case
