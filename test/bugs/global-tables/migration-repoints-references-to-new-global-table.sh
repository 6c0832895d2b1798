#!/bin/bash
# `cellshift migrate` moves the values of member.role into the new global table roles, whose rule exists. Each cell has other values,
# which get the same serial key. Expected: each member keeps its role, or the migration or `cell list` reports a conflict.
# CONTROL=1 applies the rule after the migration.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/global_fixture.bash"
start_cluster
create_global_fixture
if [ "${CONTROL:-0}" = 1 ]; then register_global_cells; else register_global_cells 'public.roles: global'; fi
run_on_home "INSERT INTO users VALUES (1, 'a@example.com')" || exit
run_as_tenant 1 "INSERT INTO member VALUES (1, 1, 1, 'admin')" && run_as_tenant 3 "INSERT INTO member VALUES (3, 3, 1, 'guest')" || exit

run_migration psql -Xq -v ON_ERROR_STOP=1 -c "CREATE TABLE roles(id serial PRIMARY KEY, name text NOT NULL UNIQUE);
  INSERT INTO roles(name) SELECT DISTINCT role FROM member ON CONFLICT DO NOTHING;
  ALTER TABLE member ADD role_id int REFERENCES roles;
  UPDATE member SET role_id = (SELECT id FROM roles WHERE name = role)" -c "ALTER TABLE member DROP role"
echo "exit status of migrate: $?"
write_tenancy_file 'public.users: global' 'public.roles: global'
apply_tenancy "$work_directory/tenancy.yaml" >/dev/null
sleep 10
cellshift cell list
expect_equal "role of the member of tenant 3" guest "$(run_as_tenant 3 "SELECT name FROM member JOIN roles ON roles.id = role_id WHERE org = 3")"
finish_case
