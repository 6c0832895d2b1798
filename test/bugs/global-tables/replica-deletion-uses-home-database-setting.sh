#!/usr/bin/env bash
# Each cell has its own value of app.shard_id, from ALTER DATABASE, and an audit table's ID default includes it. A global deletion cascades to an audited table.
# Expected: the replica's audit row gets an ID of its own shard, so the tenant can move. CONTROL=1 deletes the members through the tenants' connections first.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
. "$(dirname "$0")/../support/global_fixture.bash"
start_cluster
create_global_fixture
run_sql "$CELL_1_DSN" "ALTER DATABASE app SET app.shard_id = 1" && run_sql "$CELL_2_DSN" "ALTER DATABASE app SET app.shard_id = 2" || exit
run_on_cells "CREATE SEQUENCE audit_counter;
  CREATE FUNCTION get_next_id() RETURNS bigint LANGUAGE sql AS \$\$ SELECT nextval('public.audit_counter') * 1000 + current_setting('app.shard_id')::int \$\$;
  CREATE TABLE audit(id bigint PRIMARY KEY DEFAULT get_next_id(), org int NOT NULL, action text);
  CREATE FUNCTION audit_member() RETURNS trigger LANGUAGE plpgsql AS \$\$ BEGIN INSERT INTO public.audit(org, action) VALUES (OLD.org, TG_OP); RETURN NULL; END \$\$;
  CREATE TRIGGER audit_member AFTER DELETE ON member FOR EACH ROW EXECUTE FUNCTION audit_member()"
run_on_source "INSERT INTO users VALUES (1, 'user@example.com')" || exit
register_global_cells $'public.audit: {column: org}\nsequences: {public.audit_counter: local}\nallowed_differences: ["database: setting app.shard_id"]'
wait_for_replica && run_as_tenant 3 "INSERT INTO member VALUES (3, 3, 1)" && run_as_tenant 1 "INSERT INTO member VALUES (1, 1, 1)" || exit
if is_control; then run_as_tenant 1 "DELETE FROM member WHERE org = 1" && run_as_tenant 3 "DELETE FROM member WHERE org = 3" || exit; fi
run_on_home "DELETE FROM users" && wait_for_replica || exit
echo "audit ID on the home: $(run_as_tenant 1 "SELECT id FROM audit WHERE org = 1")"
expect_equal "audit ID on the replica" 1002 "$(run_as_tenant 3 "SELECT id FROM audit WHERE org = 3")"
cellshift move start 1 --to cell-2 --cutover manual >/dev/null || record_failure "start of the move"
require_phase ready 40s
finish_case
