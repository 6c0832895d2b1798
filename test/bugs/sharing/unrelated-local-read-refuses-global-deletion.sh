#!/bin/bash
# The global table users has two deletion triggers. One deletes the user's rows from a tenants' table, by the column that its argument names. The other
# writes a local log if a local setting enables it. No tenant's row is derived from a local row, and no tenant has moved.
# Expected: the deletion succeeds. CONTROL=1 logs without reading the setting.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/global_fixture.bash"
start_cluster
create_global_fixture
condition='(SELECT is_enabled FROM log_setting)'; [ "${CONTROL:-0}" = 1 ] && condition=true
run_on_cells 'CREATE TABLE log_setting(is_enabled boolean PRIMARY KEY); INSERT INTO log_setting VALUES (true);
  CREATE TABLE deletion_log(user_id bigint PRIMARY KEY);
  CREATE TABLE watch(id bigint PRIMARY KEY, org int NOT NULL, watcher bigint);
  CREATE FUNCTION delete_dependents() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
    EXECUTE format($sql$DELETE FROM watch WHERE %I = $1$sql$, TG_ARGV[0]) USING OLD.id; RETURN OLD; END $$;
  CREATE FUNCTION log_deletion() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
    IF '"$condition"' THEN INSERT INTO deletion_log VALUES (OLD.id); END IF; RETURN OLD; END $$;
  CREATE TRIGGER delete_dependents AFTER DELETE ON users FOR EACH ROW EXECUTE FUNCTION delete_dependents(watcher);
  CREATE TRIGGER log_deletion AFTER DELETE ON users FOR EACH ROW EXECUTE FUNCTION log_deletion()'
run_on_source "INSERT INTO users VALUES (1, 'a@example.com'); INSERT INTO watch VALUES (1, 1, 1)" || exit
register_global_cells 'public.log_setting: local' 'public.deletion_log: local'
expect_equal "error of the deletion" "" "$(run_on_home "DELETE FROM users WHERE id = 1" 2>&1 | head -1)"
finish_case
