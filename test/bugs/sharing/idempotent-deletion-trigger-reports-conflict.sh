#!/bin/bash
# Tenant 1 has moved away from the home. One statement deletes two of its users, whose trigger sets org.updated_at = now() on both cells.
# Expected: no conflict, because the owner has made both writes. CONTROL=1 deletes one user.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/global_fixture.bash"
start_cluster
create_global_fixture
run_on_cells 'ALTER TABLE org ADD updated_at timestamptz;
  CREATE FUNCTION touch_org() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
    UPDATE org SET updated_at = now() WHERE id IN (SELECT member.org FROM member WHERE user_id = OLD.id); RETURN OLD; END $$;
  CREATE TRIGGER touch_org BEFORE DELETE ON users FOR EACH ROW EXECUTE FUNCTION touch_org()'
run_on_source "INSERT INTO users VALUES (1, 'a@example.com'), (2, 'b@example.com'); INSERT INTO member VALUES (1, 1, 1), (2, 1, 2)" || exit
register_global_cells
start_ready_move
run_cutover
cellshift move audit 1 --timeout 60s >/dev/null 2>&1 || exit # The copy is exempt once its reverse replication runs.
last_id=2; [ "${CONTROL:-0}" = 1 ] && last_id=1
run_on_home "DELETE FROM users WHERE id <= $last_id" && wait_for_replica || exit
expect_equal "updated_at is set on the owner" t "$(run_as_tenant 1 "SELECT updated_at IS NOT NULL FROM org WHERE id = 1")"
count_writes() { run_sql "$CELL_1_DSN" "SELECT count(*) FROM cellshift.global_trigger_write WHERE $1"; }
has_compared_writes() { [ "$(count_writes 'NOT is_conflict')" = 0 ]; }
wait_until 60 has_compared_writes || exit
expect_equal "conflicts" 0 "$(count_writes is_conflict)"
finish_case
