#!/usr/bin/env bash
# While the mover is down, the home deletes a user. A migration renames the global users to accounts, and creates a tenants' table with the name users.
# Expected: the replica repeats the deletion, and the key stays reserved. CONTROL=1 names the new table profiles.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
. "$(dirname "$0")/../support/global_fixture.bash"
start_cluster
create_global_fixture
run_on_source "INSERT INTO users VALUES (1, 'ann'), (2, 'bob')" || exit
register_global_cells
wait_for_replica && run_as_tenant 3 "INSERT INTO member VALUES (3, 3, 1)" || exit
stop_node mover-1 KILL
run_on_home "DELETE FROM users WHERE id = 1" || exit
table_name=users; is_control && table_name=profiles
run_migration psql -Xq -v ON_ERROR_STOP=1 -c "ALTER TABLE users RENAME TO accounts; CREATE TABLE $table_name(id bigint PRIMARY KEY, org int NOT NULL)"
apply_tenancy_file 'public.accounts: global'
restart_processes
wait_for_replica 25
expect_equal "accounts on the replica" "2|bob" "$(run_on_target "TABLE accounts ORDER BY id" | xargs)"
expect_equal "members of the deleted user" 0 "$(run_as_tenant 3 "SELECT count(*) FROM member WHERE org = 3")"
expect_equal "insertion of the deleted key" "ERROR:  55000" "$(try_sql "$CELL_1_APP_DSN" "BEGIN; INSERT INTO accounts VALUES (1, 'eve'); ROLLBACK")"
cellshift cell list
finish_case
