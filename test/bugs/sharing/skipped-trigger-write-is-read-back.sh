#!/bin/bash
# The deletion trigger of the global table users inserts an event for the user's tenant, and a child row with the ID that a query finds.
# Tenant 1 has a ready copy on cell-2. Expected: that replica continues, and the move cuts over. CONTROL=1 deletes the user before the move.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/global_fixture.bash"
start_cluster
create_global_fixture ', last_org int'
run_on_cells 'CREATE TABLE event(id bigserial PRIMARY KEY, org int NOT NULL);
  CREATE TABLE event_detail(id bigserial PRIMARY KEY, event bigint NOT NULL REFERENCES event, email text);
  CREATE FUNCTION record_deletion() RETURNS trigger LANGUAGE plpgsql AS $$ DECLARE event_id bigint; BEGIN
    IF EXISTS (SELECT FROM org WHERE id = OLD.last_org) THEN
      INSERT INTO event(org) VALUES (OLD.last_org); event_id := (SELECT max(id) FROM event WHERE org = OLD.last_org);
      INSERT INTO event_detail(event, email) VALUES (event_id, OLD.email);
    END IF;
    RETURN NULL; END $$;
  CREATE TRIGGER record_deletion AFTER DELETE ON users FOR EACH ROW EXECUTE FUNCTION record_deletion()'
register_global_cells 'public.event_detail: {parent: {column: event, table: public.event}}'
run_on_home "INSERT INTO users VALUES (1, 'a@example.com', 1)" && wait_for_replica || exit
delete_user() { run_on_home "DELETE FROM users WHERE id = 1" || exit; }
if [ "${CONTROL:-0}" = 1 ]; then delete_user; wait_for_replica || exit; fi
start_ready_move
delete_user
expect_working_replica
run_cutover 30s
expect_equal "event details of tenant 1" 1 "$(run_as_tenant 1 "SELECT count(*) FROM event_detail")"
finish_case
