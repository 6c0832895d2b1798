#!/usr/bin/env bash
# The deletion trigger of a global table writes a row of tenant 1 with RETURNING, while that tenant's move is paused.
# Expected: the write skips the copy. Otherwise each deletion repeats the verification, and frequent ones prevent the cutover. CONTROL=1 omits RETURNING.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/global_fixture.bash"
start_cluster
create_global_fixture
returning="RETURNING id INTO OLD.id"; [ "${CONTROL:-0}" = 1 ] && returning=
run_on_cells "ALTER TABLE org ADD deletion_count int DEFAULT 0;
  CREATE FUNCTION count_deletion() RETURNS trigger LANGUAGE plpgsql AS \$\$ BEGIN UPDATE org SET deletion_count = deletion_count + 1 WHERE id = 1 $returning; RETURN NULL; END \$\$;
  CREATE TRIGGER count_deletion AFTER DELETE ON users FOR EACH ROW EXECUTE FUNCTION count_deletion()"
run_on_source "INSERT INTO users VALUES (1, 'a@example.com')" || exit
register_global_cells
start_ready_move
is_paused() { cellshift move status 1 --json | grep -Eq '"is_paused": *true'; }
cellshift move pause 1 >/dev/null && wait_until 60 is_paused && run_on_home "DELETE FROM users" && wait_for_replica || exit
expect_equal "changes that void the verification" 0 "$(run_sql "$CELL_2_DSN" "SELECT count(*) FROM cellshift.cascaded_change")"
finish_case
