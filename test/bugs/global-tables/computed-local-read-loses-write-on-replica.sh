#!/bin/bash
# The deletion trigger of users reads rows of the local table deposit with a computed name, and adds them to org.credit.
# Those rows and the old copy of tenant 1 are on a replica, and the tenant's owner has no such row.
# Expected: the deletion is refused, or the owner has the credit. CONTROL=1 deletes the user before the move.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/global_fixture.bash"
GLOBAL_HOME=cell-2
wait_for_source() { wait_until 30 run_on_source "SELECT cellshift.wait_for_global_tables()" >/dev/null 2>&1; }
start_cluster
create_global_fixture
run_on_cells 'ALTER TABLE org ADD credit int DEFAULT 0; CREATE TABLE deposit(user_id bigint, org_id int, amount int);
  CREATE FUNCTION add_credit() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
    EXECUTE format($sql$UPDATE org SET credit = credit + amount FROM %I WHERE id = org_id$sql$, $sql$deposit$sql$); RETURN NULL; END $$;
  CREATE TRIGGER add_credit AFTER DELETE ON users FOR EACH ROW EXECUTE FUNCTION add_credit()'
apply_tenancy_file 'public.users: global' 'public.deposit: local'
{ cellshift cell add cell-2 --dsn "$CELL_2_DSN" && cellshift cell add cell-1 --dsn "$CELL_1_DSN"; } >/dev/null || exit
run_on_home "INSERT INTO users VALUES (1, 'a@example.com')" && run_as_tenant 1 "INSERT INTO deposit VALUES (1, 1, 50)" && wait_for_source || exit
acknowledged_credit=0
delete_user() { if run_on_home "DELETE FROM users"; then acknowledged_credit=50; fi; }
[ "${CONTROL:-0}" = 1 ] && delete_user
start_ready_move
run_cutover
[ "${CONTROL:-0}" = 1 ] || delete_user
wait_for_source || exit
expect_equal "credit of tenant 1" "$acknowledged_credit" "$(run_as_tenant 1 "SELECT credit FROM org WHERE id = 1")"
finish_case
