#!/bin/bash
# A BEFORE DELETE trigger on the global table users skips the deletion of a user who still owns an organization. The home
# has no such row and deletes the user; the replica has one. Expected: the deletion is refused, or the replica equals the home.
# CONTROL=1 gives the member another role.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/global_fixture.bash"
start_cluster
create_global_fixture
run_on_cells "CREATE FUNCTION keep_owner() RETURNS trigger LANGUAGE plpgsql AS \$\$ BEGIN
    IF EXISTS (SELECT FROM member WHERE user_id = OLD.id AND role = 'owner') THEN RETURN NULL; END IF; RETURN OLD; END \$\$;
  CREATE TRIGGER keep_owner BEFORE DELETE ON users FOR EACH ROW EXECUTE FUNCTION keep_owner()"
register_global_cells
role=owner; [ "${CONTROL:-0}" = 1 ] && role=guest
run_on_home "INSERT INTO users VALUES (1, 'a@example.com'), (2, 'b@example.com')" && run_as_tenant 3 "INSERT INTO member VALUES (3, 3, 2, '$role')" || exit

run_on_home "DELETE FROM users WHERE id = 2"
sleep 10
wait_for_replica || record_failure "the replica is not current"
cellshift cell list
query="SELECT array_agg(id ORDER BY id) FROM users"
expect_equal "users on the replica" "$(run_on_home "$query")" "$(run_as_tenant 3 "$query")"
finish_case
