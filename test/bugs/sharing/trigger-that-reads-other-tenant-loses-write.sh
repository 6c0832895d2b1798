#!/bin/bash
# Tenant 1 has moved away from the home. There, the deletion trigger of users credits tenant 1 for a row of tenant 2,
# which the owner lacks. It also decrements a counter for the tenant's own row, as the owner does.
# Expected: the owner has the credit, or the home keeps and reports exactly that write. CONTROL=1 gives the row to tenant 1.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/global_fixture.bash"
start_cluster
create_global_fixture
run_on_cells 'ALTER TABLE org ADD credit int DEFAULT 0, ADD member_count int DEFAULT 1;
  CREATE TABLE referral(id bigint PRIMARY KEY, org int NOT NULL, invitee bigint, beneficiary int, amount int);
  CREATE FUNCTION add_credit() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
    UPDATE org SET member_count = member_count - 1 WHERE id IN (SELECT member.org FROM member WHERE user_id = OLD.id);
    UPDATE org SET credit = credit + amount FROM referral WHERE invitee = OLD.id AND org.id = beneficiary; RETURN OLD; END $$;
  CREATE TRIGGER add_credit BEFORE DELETE ON users FOR EACH ROW EXECUTE FUNCTION add_credit()'
referrer=2; [ "${CONTROL:-0}" = 1 ] && referrer=1
run_on_source "INSERT INTO users VALUES (1, 'a@example.com'); INSERT INTO member VALUES (1, 1, 1); INSERT INTO referral VALUES (1, $referrer, 1, 1, 50)" || exit
register_global_cells
start_ready_move
run_cutover
cellshift move audit 1 --timeout 60s >/dev/null 2>&1 || exit # The copy is exempt once its reverse replication runs.
run_on_home "DELETE FROM users" && wait_for_replica || exit
expect_equal "members of tenant 1" 0 "$(run_as_tenant 1 "SELECT member_count FROM org WHERE id = 1")"

has_conflict() { [[ $(cellshift cell list 2>&1) == *'1 writes to departed tenants'* ]]; }
has_no_conflict() { ! has_conflict; }
if [ "$(run_as_tenant 1 "SELECT credit FROM org WHERE id = 1")" != 50 ]; then
  wait_until 60 has_conflict || record_failure "tenant 1 lacks the credit, and no conflict is reported"
  cellshift move purge 1 --timeout 60s >/dev/null || exit
  expect_equal "preserved credit" 50 "$(run_sql "$CELL_1_DSN" "WITH resolved AS (DELETE FROM cellshift.global_trigger_write WHERE is_conflict RETURNING *)
    SELECT (new_row::public.org).credit - (old_row::public.org).credit FROM resolved")"
  wait_until 60 has_no_conflict || record_failure "the conflict is still reported after its deletion"
fi
finish_case
