#!/usr/bin/env bash
# Tenant 1 has moved from a global replica to the home. On the replica, a user's deletion cascades to a member of tenant 2, and a statement trigger of member credits tenant 1.
# Expected: the deletion is refused, the replica reports an error, or the owner of tenant 1 has the credit. CONTROL=1 uses a row trigger.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/global_fixture.bash"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
GLOBAL_HOME=cell-2 trigger_level=STATEMENT
is_control && trigger_level=ROW
start_cluster
create_global_fixture
run_on_cells "ALTER TABLE org ADD credit int DEFAULT 0; ALTER TABLE member ADD referrer text; INSERT INTO users VALUES (1, 'a@example.com');
  CREATE FUNCTION add_credit() RETURNS trigger LANGUAGE plpgsql AS \$\$ BEGIN
    UPDATE org SET credit = credit + 50 WHERE id::text IN (SELECT referrer FROM old_member); RETURN NULL; END \$\$;
  CREATE TRIGGER add_credit AFTER DELETE ON member REFERENCING OLD TABLE old_member FOR EACH $trigger_level EXECUTE FUNCTION add_credit()"
run_on_source "INSERT INTO member(id, org, user_id, referrer) VALUES (1, 2, 1, '1')" || exit
apply_tenancy_file 'public.users: global'
{ cellshift cell add cell-2 --dsn "$CELL_2_DSN" && cellshift cell add cell-1 --dsn "$CELL_1_DSN"; } >/dev/null || exit
start_ready_move
run_cutover
cellshift move audit 1 --timeout 60s >/dev/null 2>&1 || exit
deletion_error=$(try_sql "$(get_cell_router_dsn cell-2)" "DELETE FROM users")
if [ -n "$deletion_error" ]; then
  expect_match "error of the deletion" '^ERROR:  (40001|55000)$' "$deletion_error"
  finish_case
fi
has_applied_deletion() { has_result "$CELL_1_DSN" "SELECT count(*) FROM users" 0; }
has_replica_error() { cellshift cell list 2>&1 | grep -E 'does not own tenant 1|tenant 1 '; }
has_replica_result() { has_applied_deletion || has_replica_error; }
wait_until 60 has_replica_result || exit
has_applied_deletion || finish_case
echo "credit on the old copy: $(run_on_source "SELECT credit FROM org WHERE id = 1")"
expect_equal "credit of tenant 1 after the deletion" 50 "$(run_as_tenant 1 "SELECT credit FROM org WHERE id = 1")"
finish_case
