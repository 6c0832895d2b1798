#!/usr/bin/env bash
# A client of tenant 2 runs SET LOCAL on the only pooled connection. A client of tenant 1 then evaluates a stored expression that reads that setting.
# Expected: the setting is NULL. Control: the statement shows the read.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
start_cluster
create_fixture
read_sql="current_setting('app.project', true) IS NULL"
run_on_cells "CREATE TABLE formula(expression text PRIMARY KEY); INSERT INTO formula VALUES (\$\$$read_sql\$\$);
  CREATE FUNCTION evaluate(expression text, OUT result boolean) LANGUAGE plpgsql AS \$\$ BEGIN EXECUTE 'SELECT ' || expression INTO result; END \$\$"
register_cells 'public.formula: reference'
start_extra_router --pool-size 1
is_control || read_sql="evaluate(expression) FROM formula"
process_sql="(SELECT pid FROM pg_stat_activity WHERE state = 'active' AND query = current_query())"
# The router can replace its first backends.
read_on_inherited_backend() {
  local process_id; process_id=$(run_sql "$(get_router_dsn 2)" BEGIN "SET LOCAL app.project = 'c'" "SELECT $process_sql" COMMIT) || exit
  result=$(run_on_router "SELECT $process_sql || ' ' || result FROM (SELECT $read_sql) AS reads (result)") || exit
  is_control || [ "${result% *}" = "$process_id" ]
}
wait_until 60 read_on_inherited_backend || exit
expect_equal "the setting is NULL" true "${result#* }"
finish_case
