#!/usr/bin/env bash
# A migration lowers the addresses of the global users, and its next transaction copies them to the members. In between, the application updates
# another column of a user on the home. Expected: the member on the replica has the lowered address, or the command fails. CONTROL=1 omits that update.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
. "$(dirname "$0")/../support/global_fixture.bash"
start_cluster
create_global_fixture ", login_count int DEFAULT 0"
run_on_source "INSERT INTO users VALUES (1, 'User@Example.com')" || exit
register_global_cells
wait_for_replica && run_as_tenant 3 "INSERT INTO member VALUES (3, 3, 1)" && run_as_tenant 1 "INSERT INTO member VALUES (1, 1, 1)" || exit
cat >"$work_directory/migration.sh" <<'END'
psql -Xq -c "UPDATE users SET email = lower(email)" || exit
touch "$1/first_step"; until [ -e "$1/continue" ] || [ -e "$1/stop" ]; do sleep 0.1; done
psql -Xq -c "UPDATE member SET role = email FROM users WHERE users.id = user_id"
END
run_migration sh "$work_directory/migration.sh" "$work_directory" </dev/null &
migration_pid=$!
wait_until 60 test -e "$work_directory/first_step" || exit
is_control || run_on_home "UPDATE users SET login_count = login_count + 1" || exit
wait_for_replica 10
touch "$work_directory/continue"
wait "$migration_pid" || { is_control && exit; finish_case; }
wait_for_replica || exit
expect_equal "address of the member on the home" user@example.com "$(run_as_tenant 1 "SELECT role FROM member WHERE org = 1")"
expect_equal "address of the member on the replica" user@example.com "$(run_as_tenant 3 "SELECT role FROM member WHERE org = 3")"
finish_case
