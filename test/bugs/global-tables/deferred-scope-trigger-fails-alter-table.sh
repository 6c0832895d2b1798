#!/bin/bash
# One transaction deletes a global user, runs the table's deferred trigger by its name, and alters the table.
# Expected: it succeeds. CONTROL=1 uses SET CONSTRAINTS ALL.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/global_fixture.bash"
start_cluster
create_global_fixture
run_on_cells 'CREATE FUNCTION check_user() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN RETURN NULL; END $$;
  CREATE CONSTRAINT TRIGGER check_user AFTER DELETE ON users INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION check_user()'
register_global_cells
run_on_home "INSERT INTO users VALUES (1, 'a@example.com')" || exit
constraint_name=check_user; [ "${CONTROL:-0}" = 1 ] && constraint_name=ALL
expect_equal "ALTER TABLE" "" "$(run_on_source "DELETE FROM users; SET CONSTRAINTS $constraint_name IMMEDIATE; ALTER TABLE users ADD name text" 2>&1)"
finish_case
