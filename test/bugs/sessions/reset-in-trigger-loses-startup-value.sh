#!/usr/bin/env bash
# A client connects with app.currency=EUR in its startup options. A trigger assigns that setting and resets it.
# Expected: the client's next query reads EUR, as on a direct connection. Control: a direct connection.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
start_cluster
create_fixture
run_on_cells "CREATE FUNCTION stamp_row() RETURNS trigger LANGUAGE plpgsql AS \$\$ BEGIN
    SET app.currency = 'USD'; NEW.body := current_setting('app.currency'); RESET app.currency; RETURN NEW; END \$\$;
  CREATE TRIGGER stamp_row BEFORE UPDATE ON proj FOR EACH ROW EXECUTE FUNCTION stamp_row()"
register_cells
dsn=$(get_router_dsn 1); is_control && dsn=$CELL_1_APP_DSN
open_session client "$dsn&options=-c%20app.currency%3DEUR"
query="SELECT current_setting('app.currency') FROM org WHERE id = 1"
expect_equal "setting before the update" EUR "$(run_in_session client "$query")"
errors=$(run_in_session client "UPDATE proj SET n = 1 WHERE id = 1")
[ -z "$errors" ] || { echo "the update was refused: $errors"; finish_case; }
expect_equal "setting after the update" EUR "$(run_in_session client "$query")"
finish_case
