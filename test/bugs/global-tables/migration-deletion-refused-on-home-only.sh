#!/usr/bin/env bash
# A trigger with RAISE is on a child of the global users. A migration deletes an unreferenced user. Expected: every cell accepts or refuses it.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
. "$(dirname "$0")/../support/global_fixture.bash"
start_cluster
create_global_fixture
run_on_cells "CREATE FUNCTION guard() RETURNS trigger LANGUAGE plpgsql AS \$\$ BEGIN IF OLD.role='owner' THEN RAISE EXCEPTION 'no'; END IF; RETURN NULL; END \$\$;
  CREATE TRIGGER guard AFTER DELETE ON member FOR EACH ROW EXECUTE FUNCTION guard()"
run_on_source "INSERT INTO users SELECT id, id FROM generate_series(1, 3) id" || exit
register_global_cells
wait_for_replica
run_migration psql -Xq -v ON_ERROR_STOP=1 -c "DELETE FROM users WHERE id=1"
expect_equal "exit status of the migration" 0 $?
finish_case
