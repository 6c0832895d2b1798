#!/bin/bash
# Tenant 1 has moved away from the home. There, the deletion trigger of users credits tenant 1 for a row of tenant 2,
# which the owner lacks. It also decrements a counter for the tenant's own row, as the owner does.
# Expected: the deletion is refused with 55000, and succeeds once a trigger of member keeps the counter.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/global_fixture.bash"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
start_cluster
create_global_fixture
run_on_cells 'ALTER TABLE org ADD credit int DEFAULT 0, ADD member_count int DEFAULT 1;
  CREATE TABLE referral(id bigint PRIMARY KEY, org int NOT NULL, invitee bigint, beneficiary int, amount int);
  CREATE FUNCTION add_credit() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
    UPDATE org SET member_count = member_count - 1 WHERE id IN (SELECT member.org FROM member WHERE user_id = OLD.id);
    UPDATE org SET credit = credit + amount FROM referral WHERE invitee = OLD.id AND org.id = beneficiary; RETURN OLD; END $$;
  CREATE TRIGGER add_credit BEFORE DELETE ON users FOR EACH ROW EXECUTE FUNCTION add_credit()'
run_on_source "INSERT INTO users VALUES (1, 'a@example.com'); INSERT INTO member VALUES (1, 1, 1); INSERT INTO referral VALUES (1, 2, 1, 1, 50)" || exit
register_global_cells
start_ready_move
run_cutover
cellshift move audit 1 --timeout 60s >/dev/null 2>&1 || exit # The copy is exempt once its reverse replication runs.
expect_equal "error of the deletion" "ERROR:  55000" "$(try_sql "$(get_cell_router_dsn cell-1)" "DELETE FROM users")"

run_migration psql -Xq -v ON_ERROR_STOP=1 -c 'DROP TRIGGER add_credit ON users;
  CREATE FUNCTION count_member() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN UPDATE org SET member_count = member_count - 1 WHERE id = OLD.org; RETURN NULL; END $$;
  CREATE TRIGGER count_member AFTER DELETE ON member FOR EACH ROW EXECUTE FUNCTION count_member()' >/dev/null || exit
wait_until 30 run_on_home "DELETE FROM users" && wait_for_replica || exit
expect_equal "members of tenant 1" 0 "$(run_as_tenant 1 "SELECT member_count FROM org WHERE id = 1")"
finish_case
