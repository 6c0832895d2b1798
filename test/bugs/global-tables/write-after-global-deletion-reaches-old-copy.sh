#!/bin/bash
# Tenant 1 has moved away from the home. A trigger on the local table refund adds to org.credit. On the home, one call of
# the function close_account deletes a global user and then inserts a refund for tenant 1, which no other cell repeats.
# Expected: the call is refused, or the owner has the credit. CONTROL=1 names a user that does not exist, so no row is deleted.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/global_fixture.bash"
start_cluster
create_global_fixture
run_on_cells 'ALTER TABLE org ADD credit int DEFAULT 0; CREATE TABLE refund(org_id int, amount int);
  CREATE FUNCTION add_credit() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN UPDATE org SET credit = credit + NEW.amount WHERE id = NEW.org_id; RETURN NULL; END $$;
  CREATE TRIGGER add_credit AFTER INSERT ON refund FOR EACH ROW EXECUTE FUNCTION add_credit();
  CREATE FUNCTION close_account(closed_id bigint) RETURNS void LANGUAGE plpgsql AS $$ BEGIN DELETE FROM users WHERE id = closed_id; INSERT INTO refund VALUES (1, 50); END $$'
register_global_cells 'public.refund: local'
run_on_home "INSERT INTO users VALUES (1, 'a@example.com')" && run_as_tenant 1 "INSERT INTO member VALUES (1, 1, 1)" || exit
start_ready_move
run_cutover

user_id=1 acknowledged_credit=0
if [ "${CONTROL:-0}" = 1 ]; then user_id=2; fi
if wait_until 5 run_on_home "SELECT close_account($user_id)" >/dev/null 2>&1; then acknowledged_credit=50; fi
wait_for_replica || exit
expect_equal "credit of tenant 1" "$acknowledged_credit" "$(run_as_tenant 1 "SELECT credit FROM org WHERE id = 1")"
finish_case
