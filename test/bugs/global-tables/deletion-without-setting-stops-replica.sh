#!/usr/bin/env bash
# A trigger casts an optional setting to an integer. While the mover is down, one session deletes a user with that setting, and then another without.
# Expected: the replica repeats both deletions, with NULL for the second.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
. "$(dirname "$0")/../support/global_fixture.bash"
start_cluster
create_global_fixture
run_on_cells "CREATE TABLE audit(org int NOT NULL, user_id bigint, actor_id int);
  CREATE FUNCTION write_audit() RETURNS trigger LANGUAGE plpgsql AS \$\$ BEGIN
    INSERT INTO public.audit VALUES (OLD.org, OLD.user_id, current_setting('app.actor', true)::int); RETURN NULL; END \$\$;
  CREATE TRIGGER write_audit AFTER DELETE ON member FOR EACH ROW EXECUTE FUNCTION write_audit()"
run_on_source "INSERT INTO users VALUES (1, 'ann'), (2, 'bob')" || exit
register_global_cells
wait_for_replica && run_as_tenant 3 "INSERT INTO member VALUES (1, 3, 1), (2, 3, 2)" || exit
stop_node mover-1 KILL
run_on_source "SET app.actor = 7; DELETE FROM users WHERE id = 1" && run_on_source "DELETE FROM users WHERE id = 2" || exit
restart_processes
wait_for_replica 10
expect_equal "audit rows on the replica" "(3,1,7) (3,2,)" "$(run_on_target "SELECT string_agg(audit::text, ' ' ORDER BY user_id) FROM audit")"
finish_case
