#!/usr/bin/env bash
# Tenant 1 has moved from a global replica to the home, without reverse replication. A user is a member of tenants 1 and 2. On the replica, its deletion cascades through tenant 2's member to a badge, whose row trigger credits tenant 1.
# Expected: the deletion is refused, the replica reports an error, or the owner of tenant 1 has the credit. With CONTROL=1, the user is no member of tenant 1.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/global_fixture.bash"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
GLOBAL_HOME=cell-2
start_cluster
create_global_fixture
run_on_cells "ALTER TABLE org ADD credit int DEFAULT 0; INSERT INTO users VALUES (1, 'a@example.com');
  CREATE TABLE badge(id int PRIMARY KEY, member bigint NOT NULL REFERENCES member ON DELETE CASCADE, referrer text);
  CREATE FUNCTION add_credit() RETURNS trigger LANGUAGE plpgsql AS \$\$ BEGIN UPDATE org SET credit = credit + 50 WHERE id::text = OLD.referrer; RETURN NULL; END \$\$;
  CREATE TRIGGER add_credit AFTER DELETE ON badge FOR EACH ROW EXECUTE FUNCTION add_credit()"
run_on_source "INSERT INTO member(id, org, user_id) VALUES (2, 2, 1); INSERT INTO badge VALUES (1, 2, '1')" || exit
is_control || run_on_source "INSERT INTO member(id, org, user_id) VALUES (1, 1, 1)" || exit
apply_tenancy_file 'public.users: global' 'public.badge: {parent: {column: member, table: public.member}}'
{ cellshift cell add cell-2 --dsn "$CELL_2_DSN" && cellshift cell add cell-1 --dsn "$CELL_1_DSN"; } >/dev/null || exit
start_ready_move --no-reverse
run_cutover
cellshift move audit 1 --timeout 60s >/dev/null 2>&1 || exit
deletion_error=$(try_sql "$(get_cell_router_dsn cell-2)" "DELETE FROM users")
if [ -n "$deletion_error" ]; then
  expect_match "error of the deletion" '^ERROR:  (40001|55000)$' "$deletion_error"
  finish_case
fi
has_applied_deletion() { has_result "$CELL_1_DSN" "SELECT count(*) FROM users" 0; }
has_replica_result() { has_applied_deletion || cellshift cell list 2>&1 | grep 'does not own tenant 1'; }
wait_until 60 has_replica_result || exit
has_applied_deletion || finish_case
expect_equal "credit of tenant 1 after the deletion" 50 "$(run_as_tenant 1 "SELECT credit FROM org WHERE id = 1")"
finish_case
