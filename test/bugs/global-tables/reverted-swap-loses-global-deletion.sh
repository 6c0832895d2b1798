#!/usr/bin/env bash
# While the mover is down, the home deletes a user. A migration then replaces the table users and reverts that. Expected: the replica repeats the deletion,
# and the key stays reserved. CONTROL=1 omits the migration.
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
is_control || run_migration psql -Xq -v ON_ERROR_STOP=1 -c "ALTER TABLE users RENAME TO users_old; CREATE TABLE users (LIKE users_old INCLUDING ALL); INSERT INTO users TABLE users_old" \
  -c "DROP TABLE users; ALTER TABLE users_old RENAME TO users"
restart_processes
wait_for_replica 25
expect_equal "members of the deleted user" 0 "$(run_as_tenant 3 "SELECT count(*) FROM member WHERE org = 3")"
expect_equal "insertion of the deleted key" "ERROR:  55000" "$(try_sql "$CELL_1_APP_DSN" "BEGIN; INSERT INTO users VALUES (1, 'eve'); ROLLBACK")"
expect_working_replica
finish_case
