#!/bin/bash
# A migration copies the column is_blocked of the global table account into the tenants' rows, and drops it. Between the home's
# migration and the replica's, a login updates another column of the row. Expected: the replica's is_blocked keeps its value, so
# the member is blocked on both cells. CONTROL=1 omits the login.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/global_fixture.bash"
start_cluster
create_global_fixture
run_on_cells "CREATE TABLE account(user_id bigint PRIMARY KEY REFERENCES users, is_blocked boolean NOT NULL DEFAULT false, login_count int DEFAULT 0)"
register_global_cells 'public.account: global'
run_on_home "INSERT INTO users VALUES (1, 'a@example.com'); INSERT INTO account VALUES (1, true)" || exit
run_as_tenant 1 "INSERT INTO member VALUES (1, 1, 1, 'developer')" && run_as_tenant 3 "INSERT INTO member VALUES (3, 3, 1, 'developer')" || exit

# The sleep stands for the later steps of the migration.
run_migration sh -c 'psql -Xq -v ON_ERROR_STOP=1 -c "$0" && sleep 2' \
  "UPDATE member SET role = 'blocked' FROM account WHERE account.user_id = member.user_id AND is_blocked; ALTER TABLE account DROP is_blocked" >/dev/null 2>&1 &
migrate_pid=$!
is_home_migrated() { [ "$(run_as_tenant 1 "SELECT role FROM member WHERE org = 1")" = blocked ]; }
wait_until 20 is_home_migrated || exit
[ "${CONTROL:-0}" = 1 ] || run_on_home "UPDATE account SET login_count = login_count + 1" || exit
wait "$migrate_pid" || exit
expect_equal "role of the member on the replica" blocked "$(run_as_tenant 3 "SELECT role FROM member WHERE org = 3")"
finish_case
