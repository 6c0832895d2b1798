#!/bin/bash
# Tenant 1 has moved away from the home. There, the deletion trigger of users reads rows of the local table deposit with
# a computed name, and adds them to org.credit. The tenant's owner has no such row.
# Expected: the deletion is refused, or the owner has the credit. CONTROL=1 deletes the user before the move.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/global_fixture.bash"
start_cluster
create_global_fixture
run_on_cells 'ALTER TABLE org ADD credit int DEFAULT 0; CREATE TABLE deposit(user_id bigint, org_id int, amount int);
  CREATE FUNCTION add_credit() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
    EXECUTE format($sql$UPDATE org SET credit = credit + amount FROM %I WHERE id = org_id$sql$, $sql$deposit$sql$); RETURN NULL; END $$;
  CREATE TRIGGER add_credit AFTER DELETE ON users FOR EACH ROW EXECUTE FUNCTION add_credit()'
register_global_cells 'public.deposit: local'
run_on_home "INSERT INTO users VALUES (1, 'a@example.com'); INSERT INTO deposit VALUES (1, 1, 50)" && wait_for_replica || exit
acknowledged_credit=0
delete_user() { if run_on_home "DELETE FROM users"; then acknowledged_credit=50; fi; }
[ "${CONTROL:-0}" = 1 ] && delete_user
start_ready_move
run_cutover
cellshift move audit 1 --timeout 60s >/dev/null 2>&1 || exit # The copy is exempt once its reverse replication runs.
[ "${CONTROL:-0}" = 1 ] || delete_user
wait_for_replica || exit
echo "deposits on the home: $(run_on_home "SELECT count(*) FROM deposit")"
expect_equal "credit of tenant 1" "$acknowledged_credit" "$(run_as_tenant 1 "SELECT credit FROM org WHERE id = 1")"
finish_case
