#!/bin/bash
# `cellshift migrate` creates the global table credit, whose rule exists, and gives each user one row with a random uuid key.
# Expected: the home's rows replace those that the migration wrote on the replica, so each user has one credit of 100.
# CONTROL=1 creates the table in an earlier migration.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/global_fixture.bash"
start_cluster
create_global_fixture
register_global_cells 'public.credit: global'
run_on_home "INSERT INTO users VALUES (1, 'a@example.com'), (2, 'b@example.com')" && wait_for_replica || exit

creation="CREATE TABLE IF NOT EXISTS credit(id uuid PRIMARY KEY DEFAULT gen_random_uuid(), user_id bigint NOT NULL REFERENCES users ON DELETE CASCADE, amount int)"
if [ "${CONTROL:-0}" = 1 ]; then run_migration psql -Xq -v ON_ERROR_STOP=1 -c "$creation" >/dev/null && sleep 15 || exit; fi
run_migration psql -Xq -v ON_ERROR_STOP=1 -c "$creation;
  INSERT INTO credit(user_id, amount) SELECT id, 100 FROM users WHERE NOT EXISTS (SELECT FROM credit WHERE user_id = users.id)" >/dev/null || exit
sleep 15
wait_for_replica || record_failure "the replica is not current"
expect_equal "credit of user 1 on the home" 100 "$(run_on_home "SELECT sum(amount) FROM credit WHERE user_id = 1")"
expect_equal "credit of user 1 on the replica" 100 "$(run_as_tenant 3 "SELECT sum(amount) FROM credit WHERE user_id = 1")"
finish_case
