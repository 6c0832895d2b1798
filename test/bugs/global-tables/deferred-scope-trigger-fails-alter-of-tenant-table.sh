#!/bin/bash
# One transaction deletes a global user, whose cascade reaches member. It runs the deferred trigger of member by its name, and alters that table.
# Expected: it succeeds. CONTROL=1 uses SET CONSTRAINTS ALL.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/global_fixture.bash"
start_cluster
create_global_fixture
run_on_cells 'CREATE FUNCTION check_member() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN RETURN NULL; END $$;
  CREATE CONSTRAINT TRIGGER check_member AFTER DELETE ON member INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION check_member()'
register_global_cells
run_on_home "INSERT INTO users VALUES (1, 'a@example.com')" || exit
run_as_tenant 1 "INSERT INTO member VALUES (1, 1, 1)" || exit
constraint_name=check_member; [ "${CONTROL:-0}" = 1 ] && constraint_name=ALL
expect_equal "ALTER TABLE" "" "$(run_on_source "DELETE FROM users; SET CONSTRAINTS $constraint_name IMMEDIATE; ALTER TABLE member ADD name text" 2>&1)"
finish_case
