#!/bin/bash
# The global tables users and auth.logins have different owners, and tenants reference both. Deleting a login cascades to its user.
# Expected: the replica repeats the deletion and continues. CONTROL=1 gives both tables one owner.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/global_fixture.bash"
start_cluster
create_global_fixture
owner=auth_owner; [ "${CONTROL:-0}" = 1 ] && owner=app
run_as_admin_on_cells "CREATE ROLE auth_owner; CREATE SCHEMA auth AUTHORIZATION $owner; CREATE TABLE auth.logins(id bigint PRIMARY KEY);
  ALTER TABLE auth.logins OWNER TO $owner; GRANT USAGE ON SCHEMA auth TO app; GRANT ALL ON auth.logins TO app"
run_on_cells "ALTER TABLE users ADD login_id bigint REFERENCES auth.logins ON DELETE CASCADE;
  ALTER TABLE proj ADD created_by bigint REFERENCES auth.logins ON DELETE SET NULL"
register_global_cells 'auth.logins: global'
run_on_home "INSERT INTO auth.logins VALUES (1); INSERT INTO users VALUES (1, 'a@example.com', 1)" && run_as_tenant 3 "INSERT INTO member VALUES (3, 3, 1)" || exit

run_on_home "DELETE FROM auth.logins WHERE id = 1" || exit
expect_working_replica
expect_equal "members of the deleted user" 0 "$(run_as_tenant 3 "SELECT count(*) FROM member WHERE user_id = 1")"
finish_case
