#!/usr/bin/env bash
# Tenant 1 has moved away from the home. There, the deletion trigger of users assigns it a text value from a row of tenant 2. The owner lacks that row, and assigns another value.
# Expected: the owner has the value, or the home reports a conflict. CONTROL=1 gives the row to tenant 1.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/global_fixture.bash"
start_cluster
create_global_fixture
run_on_cells "ALTER TABLE org ADD reward text;
  CREATE TABLE referral(id bigint PRIMARY KEY, org int NOT NULL, invitee bigint, reward text);
  CREATE FUNCTION assign_reward() RETURNS trigger LANGUAGE plpgsql AS \$\$ BEGIN
    UPDATE org SET reward = coalesce((SELECT referral.reward FROM referral WHERE invitee = OLD.id), 'none')
      WHERE id IN (SELECT member.org FROM member WHERE user_id = OLD.id); RETURN OLD; END \$\$;
  CREATE TRIGGER assign_reward BEFORE DELETE ON users FOR EACH ROW EXECUTE FUNCTION assign_reward()"
referrer=2; [ "${CONTROL:-0}" = 1 ] && referrer=1
run_on_source "INSERT INTO users VALUES (1, 'a@example.com'); INSERT INTO member VALUES (1, 1, 1); INSERT INTO referral VALUES (1, $referrer, 1, 'voucher')" || exit
register_global_cells
start_ready_move
run_cutover
cellshift move audit 1 --timeout 60s >/dev/null 2>&1 || exit # The copy is exempt once its reverse replication runs.
run_on_home "DELETE FROM users" && wait_for_replica 60 || exit

has_conflict() { [[ $(cellshift cell list 2>&1) == *'writes to departed tenants'* ]]; }
reward=$(run_as_tenant 1 "SELECT reward FROM org WHERE id = 1") || exit
echo "reward on the owner: $reward"
# The controllers compare the writes every 5 s.
[ "$reward" = voucher ] || wait_until 16 has_conflict || record_failure "tenant 1 lacks the reward, and no conflict is reported"
finish_case
