#!/bin/bash
# A trigger on the tenants' table member refuses to delete an organization's owner. The home deletes a user who is an owner
# only on the replica. Expected: the deletion is refused, or the replica continues, so that its tenants can reference new users.
# CONTROL=1 gives the member another role.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/global_fixture.bash"
start_cluster
create_global_fixture
run_on_cells "CREATE FUNCTION refuse_deletion() RETURNS trigger LANGUAGE plpgsql AS \$\$ BEGIN RAISE 'an organization needs its owner'; END \$\$;
  CREATE TRIGGER keep_owner BEFORE DELETE ON member FOR EACH ROW WHEN (OLD.role = 'owner') EXECUTE FUNCTION refuse_deletion()"
register_global_cells
role=owner; [ "${CONTROL:-0}" = 1 ] && role=guest
run_on_home "INSERT INTO users VALUES (2, 'b@example.com')" && run_as_tenant 3 "INSERT INTO member VALUES (3, 3, 2, '$role')" || exit

run_on_home "DELETE FROM users WHERE id = 2"
expect_working_replica
finish_case
