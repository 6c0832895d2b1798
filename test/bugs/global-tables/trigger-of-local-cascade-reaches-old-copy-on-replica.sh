#!/bin/bash
# Tenant 1 has moved from the replica cell-1 to the home. The replica repeats the deletion of a global user, which cascades to a row of the
# local table deposit, whose trigger adds to org.credit. The tenant's owner has no such row, so no trigger fires there.
# Expected: the deposit remains, or the owner has the credit. CONTROL=1 deletes the deposit and the trigger before the move.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/global_fixture.bash"
GLOBAL_HOME=cell-2
wait_for_source() { wait_until 30 run_on_source "SELECT cellshift.wait_for_global_tables()" >/dev/null 2>&1; }
start_cluster
create_global_fixture
run_on_cells 'ALTER TABLE org ADD credit int DEFAULT 0; CREATE TABLE deposit(user_id bigint REFERENCES users ON DELETE CASCADE, org_id int, amount int);
  CREATE FUNCTION add_credit() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN UPDATE org SET credit = credit + OLD.amount WHERE id = OLD.org_id; RETURN NULL; END $$;
  CREATE TRIGGER add_credit AFTER DELETE ON deposit FOR EACH ROW EXECUTE FUNCTION add_credit()'
apply_tenancy_file 'public.users: global' 'public.deposit: local'
{ cellshift cell add cell-2 --dsn "$CELL_2_DSN" && cellshift cell add cell-1 --dsn "$CELL_1_DSN"; } >/dev/null || exit
run_on_home "INSERT INTO users VALUES (1, 'a@example.com')" && wait_for_source && run_as_tenant 1 "INSERT INTO deposit VALUES (1, 1, 50)" || exit
if [ "${CONTROL:-0}" = 1 ]; then run_on_source "DELETE FROM deposit" && run_on_cells "DROP TRIGGER add_credit ON deposit" || exit; fi
start_ready_move
run_cutover

run_on_home "DELETE FROM users" && wait_for_source
deposit_amount=$(run_on_source "SELECT coalesce(sum(amount), 0) FROM deposit") && owner_credit=$(run_as_tenant 1 "SELECT credit FROM org WHERE id = 1") || exit
echo "deposit $deposit_amount, credit on the owner $owner_credit, credit in the old copy $(run_on_source "SELECT credit FROM org WHERE id = 1")"
expect_equal "sum of the deposit and the credit of tenant 1" 50 "$((deposit_amount + owner_credit))"
finish_case
