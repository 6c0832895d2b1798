#!/usr/bin/env bash
# A migration gives the global users a random UUID on each cell, and makes the members reference it.
# Expected: the member on the replica keeps its user, and the command reports the conflict.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
. "$(dirname "$0")/../support/global_fixture.bash"
start_cluster
create_global_fixture
run_on_source "INSERT INTO users VALUES (1, 'user@example.com')" || exit
register_global_cells
wait_for_replica && run_as_tenant 3 "INSERT INTO member VALUES (3, 3, 1)" || exit
output=$(run_migration psql -Xq -v ON_ERROR_STOP=1 -c "ALTER TABLE users ADD uuid uuid UNIQUE; UPDATE users SET uuid = gen_random_uuid();
  ALTER TABLE member ADD user_uuid uuid; UPDATE member SET user_uuid = uuid FROM users WHERE users.id = user_id;
  ALTER TABLE member ADD FOREIGN KEY (user_uuid) REFERENCES users (uuid) ON DELETE CASCADE, DROP user_id" 2>&1)
exit_status=$?
# The command waits only 15 s for a mover. The next one reports a later conflict.
has_conflict() { [[ $(cellshift cell list) = *conflict* ]]; }
if ((exit_status == 0)) && wait_until 60 has_conflict; then output=$(run_migration true 2>&1); exit_status=$?; fi
expect_equal "exit status" 1 "$exit_status"
expect_match "output" "cell-2.*conflict.*member_user_uuid_fkey" "$output"
expect_equal "user of the member" user@example.com "$(run_on_target "SELECT email FROM member JOIN users ON uuid = user_uuid")"
finish_case
