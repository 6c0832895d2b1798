#!/usr/bin/env bash
# A function splices a stored expression into a query, and that expression takes a session advisory lock. A second client then gets the only pooled connection.
# Expected: the second client does not get the lock while the first session lasts. CONTROL=1 passes the expression as an argument.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
start_cluster
create_fixture
run_on_cells "CREATE TABLE formula(expression text PRIMARY KEY); INSERT INTO formula VALUES ('pg_advisory_lock(7)');
  CREATE FUNCTION evaluate(expression text) RETURNS void LANGUAGE plpgsql AS \$\$ BEGIN EXECUTE 'SELECT ' || expression; END \$\$"
register_cells 'public.formula: reference'
start_extra_router --pool-size 1 --queue-timeout 1s
lock_sql="SELECT FROM formula, evaluate(expression)"; is_control && lock_sql="SELECT FROM evaluate('pg_advisory_lock(7)')"
open_session client "$(get_router_dsn 1)"
run_in_session client "$lock_sql"
try_sql "$(get_router_dsn 2)" "SELECT FROM org" >/dev/null
expect_equal "another session gets the lock" f "$(run_on_source "SELECT pg_try_advisory_lock(7)")"
finish_case
