#!/usr/bin/env bash
# One migration repoints the members of a duplicate user, and deletes that user. Another converts a global column from text to integer.
# Each run starts when its cell has every change of the home. Expected: tenant 3, on the replica, keeps its member, and both migrations succeed.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/global_fixture.bash"
start_cluster
create_global_fixture ", level text"
run_on_source "INSERT INTO users VALUES (1, 'user@example.com', 'admin'), (2, 'User@example.com', 'admin')" || exit
register_global_cells
wait_for_replica && run_as_tenant 3 "INSERT INTO member VALUES (3, 3, 2)" || exit
run_current_migration() {
  run_migration sh -c 'for attempt in 1 2 3 4 5 6; do psql -Xqc "SELECT cellshift.wait_for_global_tables()" && break; done; psql -Xq -v ON_ERROR_STOP=1 -c "$0"' "$1" >/dev/null
}
run_current_migration "UPDATE member SET user_id = 1 WHERE user_id = 2; DELETE FROM users WHERE id = 2" || record_failure "the merge failed"
run_current_migration "ALTER TABLE users ALTER level TYPE int USING CASE level WHEN 'admin' THEN 1 END" || record_failure "the conversion failed"
wait_for_replica || record_failure "the replica is not current"
expect_equal "user and level of the member" "1|1" "$(run_on_target "SELECT user_id, level FROM member JOIN users ON users.id = user_id")"
expect_equal "users on the replica" 1 "$(run_on_target "SELECT count(*) FROM users")"
finish_case
