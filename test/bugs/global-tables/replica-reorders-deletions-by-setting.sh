#!/usr/bin/env bash
# When a member is deleted, a trigger gives its projects to its deputy, and records app.actor if the session has it. While the mover is down, a request
# deletes user 1 with app.actor, and then a job deletes user 2 without. Expected: the same owner on both cells. CONTROL=1 sets app.actor in the job too.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
. "$(dirname "$0")/../support/global_fixture.bash"
start_cluster
create_global_fixture
run_on_cells "ALTER TABLE member ADD deputy text; ALTER TABLE proj ADD owner text;
  CREATE FUNCTION reassign_projects() RETURNS trigger LANGUAGE plpgsql AS \$\$ BEGIN
    UPDATE public.proj SET owner = OLD.deputy, body = current_setting('app.actor', true) WHERE org = OLD.org AND owner = OLD.role; RETURN NULL; END \$\$;
  CREATE TRIGGER reassign_projects AFTER DELETE ON member FOR EACH ROW EXECUTE FUNCTION reassign_projects()"
run_on_source "INSERT INTO users VALUES (1, 'ann'), (2, 'bob'), (3, 'eve')" || exit
register_global_cells
wait_for_replica || exit
for tenant in 1 3; do
  run_as_tenant $tenant "INSERT INTO member VALUES (${tenant}1, $tenant, 1, 'ann', 'bob'), (${tenant}2, $tenant, 2, 'bob', 'eve'), (${tenant}3, $tenant, 3, 'eve', NULL);
    INSERT INTO proj(id, org, owner) VALUES (${tenant}0, $tenant, 'ann')" || exit
done
stop_node mover-1 KILL
run_on_source "SET app.actor = 'admin'; DELETE FROM users WHERE id = 1" || exit
run_on_source "$(is_control && echo "SET app.actor = 'job';") DELETE FROM users WHERE id = 2" || exit
restart_processes
wait_for_replica 60 || exit
expect_equal "owner on the home" eve "$(run_as_tenant 1 "SELECT owner FROM proj WHERE org = 1 AND id = 10")"
expect_equal "owner on the replica" eve "$(run_as_tenant 3 "SELECT owner FROM proj WHERE org = 3 AND id = 30")"
finish_case
