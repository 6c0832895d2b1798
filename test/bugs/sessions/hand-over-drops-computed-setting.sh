#!/usr/bin/env bash
# A function assigns a session setting whose name it reads from a table. Another client then uses the router's only pooled connection.
# Expected: the first client still reads its value, or gets an error. Control: no other client.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
start_cluster
create_fixture
run_on_cells "CREATE TABLE preference(name text PRIMARY KEY, value text); INSERT INTO preference VALUES ('app.currency', 'EUR');
  CREATE FUNCTION load_preferences() RETURNS void LANGUAGE plpgsql AS \$\$ BEGIN PERFORM set_config(name, value, false) FROM preference; END \$\$"
register_cells 'public.preference: reference'
start_extra_router --pool-size 1
open_session client "$(get_router_dsn 1)"
run_in_session client "SELECT FROM load_preferences()"
is_control || timeout 10 psql -XqAt "$(get_router_dsn 2)" -c "SELECT FROM org"
expect_match "setting after the hand-over" '^(EUR|(ERROR|FATAL).*)$' "$(run_in_session client "SELECT current_setting('app.currency', true)")"
finish_case
