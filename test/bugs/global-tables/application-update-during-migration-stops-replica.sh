#!/usr/bin/env bash
# The global table users has last_workspace_id, a UUID of a tenant's row, which the application updates. An unrelated migration adds a column to users.
# Expected: the migration exits with 0, and the replica continues. CONTROL=1 omits the application's updates.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
. "$(dirname "$0")/../support/global_fixture.bash"
start_cluster
create_global_fixture ", last_workspace_id uuid"
run_on_cells "CREATE TABLE workspace(id uuid PRIMARY KEY, org int NOT NULL)"
run_on_target "INSERT INTO workspace SELECT md5(n::text)::uuid, 3 FROM generate_series(0, 999) n" || exit
run_on_source "INSERT INTO users VALUES (1, 'a@example.com', md5('0')::uuid)" || exit
register_global_cells
wait_for_replica || exit
if ! is_control; then
  (for ((n = 1; ; n++)); do [ -e "$work_directory/stop_updates" ] || [ -e "$work_directory/stop" ] && break
    echo "UPDATE users SET last_workspace_id = md5('$((n % 1000))')::uuid WHERE id = 1;"; sleep 0.01; done | run_on_home) &
  writer_pid=$!
  sleep 1
fi
run_migration psql -Xq -v ON_ERROR_STOP=1 -c "ALTER TABLE users ADD nickname text"
expect_equal "exit status of the migration" 0 $?
touch "$work_directory/stop_updates"; is_control || wait "$writer_pid"
expect_working_replica
finish_case
