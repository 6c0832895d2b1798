#!/bin/bash
# Tenant 1 collides with a resident of cell-2, in a fleet whose tenants reference the global table users.
# Expected: --on-collision isolate moves it. CONTROL=1 drops the foreign key to users, and creates no trigger.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/global_fixture.bash"
start_cluster
create_global_fixture
run_on_target "INSERT INTO proj(id, org) VALUES (1, 3)" || exit
if [ "${CONTROL:-0}" = 1 ]; then
  run_on_cells "ALTER TABLE member DROP CONSTRAINT member_user_id_fkey"
else
  run_on_cells 'CREATE FUNCTION return_row() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN RETURN NEW; END $$;
    CREATE TRIGGER touch_row BEFORE UPDATE ON proj FOR EACH ROW EXECUTE FUNCTION return_row();
    CREATE TRIGGER log_row AFTER DELETE ON users FOR EACH ROW EXECUTE FUNCTION return_row();
    CREATE CONSTRAINT TRIGGER check_row AFTER UPDATE ON proj INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION return_row()'
fi
register_global_cells
output=$(cellshift move start 1 --to cell-2 --on-collision isolate 2>&1) || { record_failure "move start: $output"; exit; }
require_phase moved
expect_equal "projects of tenant 1" 2 "$(run_as_tenant 1 "SELECT count(*) FROM proj")"
finish_case
