#!/bin/bash
# The deletion trigger of the global table users inserts into a view, whose INSTEAD OF trigger writes the tenant's row. The owner makes the same write.
# Tenant 1 has a ready copy on cell-2. Expected: that replica continues, and the move cuts over. CONTROL=1 deletes the user before the move.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/global_fixture.bash"
start_cluster
create_global_fixture ', last_org int'
run_on_cells 'CREATE TABLE event(id bigserial PRIMARY KEY, org int NOT NULL); CREATE VIEW audit_event AS SELECT org FROM event;
  CREATE FUNCTION insert_event() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN INSERT INTO event(org) VALUES (NEW.org); RETURN NEW; END $$;
  CREATE TRIGGER insert_event INSTEAD OF INSERT ON audit_event FOR EACH ROW EXECUTE FUNCTION insert_event();
  CREATE FUNCTION record_deletion() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
    INSERT INTO audit_event SELECT id FROM org WHERE id = OLD.last_org; RETURN NULL; END $$;
  CREATE TRIGGER record_deletion AFTER DELETE ON users FOR EACH ROW EXECUTE FUNCTION record_deletion()'
register_global_cells
run_on_home "INSERT INTO users VALUES (1, 'a@example.com', 1)" && wait_for_replica || exit
delete_user() { run_on_home "DELETE FROM users WHERE id = 1" || exit; }
if [ "${CONTROL:-0}" = 1 ]; then delete_user; wait_for_replica || exit; fi
start_ready_move
delete_user
expect_working_replica
run_cutover 20s
expect_equal "events of tenant 1" 1 "$(run_as_tenant 1 "SELECT count(*) FROM event")"
finish_case
