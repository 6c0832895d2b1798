#!/usr/bin/env bash
# The remedy of docs/global-tables.md: one `cellshift migrate` generates UUIDs, and the next one references them. The mover is down meanwhile.
# Expected: a command fails, or the member has the UUID of its user. CONTROL=1 keeps the mover running.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
. "$(dirname "$0")/../support/global_fixture.bash"
start_cluster
create_global_fixture
run_on_source "INSERT INTO users VALUES (1, 'user@example.com')" || exit
register_global_cells
wait_for_replica && run_as_tenant 3 "INSERT INTO member VALUES (3, 3, 1)" || exit
is_control || stop_node mover-1 KILL
{ run_migration psql -Xq -c "ALTER TABLE users ADD uuid uuid NOT NULL UNIQUE DEFAULT gen_random_uuid()" &&
  run_migration psql -Xq -c "ALTER TABLE member ADD user_uuid uuid; UPDATE member SET user_uuid = uuid FROM users WHERE users.id = user_id"; } </dev/null || { is_control && exit; finish_case; }
restart_processes
wait_for_replica || exit
expect_equal "UUID of the member" "$(run_on_home "SELECT uuid FROM users")" "$(run_as_tenant 3 "SELECT user_uuid FROM member WHERE org = 3")"
finish_case
