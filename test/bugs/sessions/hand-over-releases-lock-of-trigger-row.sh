#!/usr/bin/env bash
# A trigger splices a column of its row into a query, and that text takes a session advisory lock. A second client then gets the only pooled connection.
# Expected: the second client does not get the lock while the first session lasts. CONTROL=1 has the text in the statement.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
start_cluster
create_fixture
run_on_cells "CREATE TABLE formula(expression text PRIMARY KEY); INSERT INTO formula VALUES ('pg_advisory_lock(7)');
  CREATE FUNCTION evaluate() RETURNS trigger LANGUAGE plpgsql AS \$\$ BEGIN EXECUTE 'SELECT ' || NEW.expression; RETURN NULL; END \$\$;
  CREATE TRIGGER evaluate AFTER UPDATE ON formula FOR EACH ROW EXECUTE FUNCTION evaluate()"
register_cells 'public.formula: local'
start_extra_router --pool-size 1 --queue-timeout 1s
lock_sql="UPDATE formula SET expression = expression"; is_control && lock_sql="UPDATE formula SET expression = 'pg_advisory_lock(7)'"
open_session client "$(get_router_dsn 1)"
run_in_session client "$lock_sql"
try_sql "$(get_router_dsn 2)" "SELECT FROM org" >/dev/null
expect_equal "another session gets the lock" f "$(run_on_source "SELECT pg_try_advisory_lock(7)")"
finish_case
