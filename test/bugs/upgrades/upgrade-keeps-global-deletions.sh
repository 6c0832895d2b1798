#!/usr/bin/env bash
# Under format version 5, a trigger of the global table users has made a write to the departed tenant 1 that its owner lacks. The cluster is then upgraded.
# Expected: that conflict is still reported, the trigger's deletions are refused, and without it both the earlier and the current mover replicate deletions.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
. "$(dirname "$0")/../support/global_fixture.bash"
. "$(dirname "$0")/../support/earlier_release.bash"
use_release b444a288
start_cluster
create_global_fixture
run_on_cells 'ALTER TABLE org ADD credit int DEFAULT 0, ADD member_count int DEFAULT 3;
  CREATE FUNCTION add_credit() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN UPDATE org SET credit = 50 WHERE id = 1 AND EXISTS (SELECT FROM proj WHERE org = 2); RETURN NULL; END $$;
  CREATE TRIGGER add_credit AFTER DELETE ON users FOR EACH ROW EXECUTE FUNCTION add_credit();
  CREATE FUNCTION count_member() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN UPDATE org SET member_count = member_count - 1 WHERE id = OLD.org; RETURN NULL; END $$;
  CREATE TRIGGER count_member AFTER DELETE ON member FOR EACH ROW EXECUTE FUNCTION count_member()'
run_on_source "INSERT INTO users SELECT id, id FROM generate_series(1, 3) id; INSERT INTO member SELECT id, 1, id FROM users" || exit
register_global_cells
start_ready_move
run_cutover
cellshift move audit 1 --timeout 60s >/dev/null || exit
has_conflict() { [[ $(cellshift cell list 2>&1) == *'1 writes to departed tenants'* ]]; }
run_on_home "DELETE FROM users WHERE id = 1" && wait_until 60 has_conflict || exit

upgrade_process controller-1
has_current_triggers() { has_result "$1" "SELECT count(*) FROM pg_trigger WHERE starts_with(tgname, 'Cellshift_global_comparison')" 0; }
for dsn in "$CELL_1_DSN" "$CELL_2_DSN"; do wait_until 120 has_current_fence "$dsn" && wait_until 60 has_current_triggers "$dsn" || exit; done
wait_until 30 has_result "$CELL_1_APP_DSN" "BEGIN; DELETE FROM users WHERE id = 2; ROLLBACK" "ERROR:  55000" || record_failure "the trigger's deletion is not refused"
run_on_cells "DROP TRIGGER add_credit ON users"
expect_deletion() {
  wait_until 30 run_on_home "DELETE FROM users WHERE id = $2" && wait_for_replica 60 || exit
  expect_equal "members after a deletion with the $1 mover" "$((3 - $2))|$((3 - $2))" "$(run_as_tenant 1 "SELECT member_count, (SELECT count(*) FROM member) FROM org WHERE id = 1")"
}
expect_deletion earlier 2
upgrade_process mover-1
expect_deletion current 3
wait_until 30 has_conflict || record_failure "the conflict is no longer reported"
finish_case
