#!/bin/bash
# Tenant 1 has moved away from the home. There, the deletion of a global user cascades to a row of the local table deposit,
# whose trigger adds to org.credit. The tenant's owner has no such row, so its repetition of the deletion fires no trigger.
# Expected: the deletion is refused, or the owner has the credit. CONTROL=1 deletes the deposit and the trigger before the move.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/global_fixture.bash"
start_cluster
create_global_fixture
run_on_cells 'ALTER TABLE org ADD credit int DEFAULT 0; CREATE TABLE deposit(user_id bigint REFERENCES users ON DELETE CASCADE, org_id int, amount int);
  CREATE FUNCTION add_credit() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN UPDATE org SET credit = credit + OLD.amount WHERE id = OLD.org_id; RETURN NULL; END $$;
  CREATE TRIGGER add_credit AFTER DELETE ON deposit FOR EACH ROW EXECUTE FUNCTION add_credit()'
register_global_cells 'public.deposit: local'
run_on_home "INSERT INTO users VALUES (1, 'a@example.com'); INSERT INTO deposit VALUES (1, 1, 50)" || exit
if [ "${CONTROL:-0}" = 1 ]; then run_on_source "DELETE FROM deposit" && run_on_cells "DROP TRIGGER add_credit ON deposit" || exit; fi
start_ready_move
run_cutover

acknowledged_credit=0
if wait_until 5 run_on_home "DELETE FROM users" 2>/dev/null; then acknowledged_credit=50; fi
wait_for_replica || exit
expect_equal "credit of tenant 1" "$acknowledged_credit" "$(run_as_tenant 1 "SELECT credit FROM org WHERE id = 1")"
finish_case
