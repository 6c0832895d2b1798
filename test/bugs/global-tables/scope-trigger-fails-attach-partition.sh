#!/bin/bash
# In a fleet with a global table, a migration makes a tenants' table with a row trigger a partition of another one.
# Expected: ATTACH PARTITION succeeds. CONTROL=1 gives the future partition no trigger.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/global_fixture.bash"
start_cluster
create_global_fixture
run_on_cells 'CREATE TABLE event(id bigint, org int NOT NULL, year int, PRIMARY KEY (id, year)) PARTITION BY LIST (year);
  CREATE TABLE event_2027 PARTITION OF event FOR VALUES IN (2027); CREATE TABLE legacy_event (LIKE event INCLUDING ALL);
  CREATE FUNCTION return_row() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN RETURN NEW; END $$;
  CREATE TRIGGER touch_row BEFORE UPDATE ON event FOR EACH ROW EXECUTE FUNCTION return_row()'
[ "${CONTROL:-0}" = 1 ] || run_on_cells 'CREATE TRIGGER touch_row BEFORE UPDATE ON legacy_event FOR EACH ROW EXECUTE FUNCTION return_row()'
run_on_cells 'ALTER TABLE event ADD user_id bigint REFERENCES users ON DELETE CASCADE; ALTER TABLE legacy_event ADD user_id bigint REFERENCES users ON DELETE CASCADE'
register_global_cells
expect_equal "ATTACH PARTITION" "" "$(run_on_source "SET client_min_messages = error; DROP TRIGGER IF EXISTS touch_row ON legacy_event;
  ALTER TABLE event ATTACH PARTITION legacy_event DEFAULT" 2>&1)"
has_only_cloned_triggers() { [ "$(run_on_source "SELECT count(*) FROM pg_trigger WHERE tgrelid = 'legacy_event'::regclass AND tgname ~* 'cellshift_global' AND tgparentid = 0")" = 0 ]; }
wait_until 60 has_only_cloned_triggers || record_failure "the partition keeps its own triggers"
finish_case
