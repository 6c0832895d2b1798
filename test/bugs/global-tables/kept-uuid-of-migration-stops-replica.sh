#!/usr/bin/env bash
# A migration backfills the UUID users.last_workspace_id with the same constant on every cell. After the home's backfill, and before the migration ends, the application changes it.
# Expected: the replica gets the application's value, the migration exits with 0, and the replica continues. CONTROL=1 omits the application's update.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
. "$(dirname "$0")/../support/global_fixture.bash"
start_cluster
create_global_fixture ", last_workspace_id uuid"
run_on_cells "CREATE TABLE workspace(id uuid PRIMARY KEY, org int NOT NULL)"
run_on_target "INSERT INTO workspace VALUES (md5('1')::uuid, 3), (md5('2')::uuid, 3)" || exit
run_on_source "INSERT INTO users VALUES (1, 'a@example.com')" || exit
register_global_cells
wait_for_replica || exit
# The home's run, which is the second, waits for the file end_migration.
run_migration bash -c 'psql -Xq -v ON_ERROR_STOP=1 -c "$1" || exit; mkdir "$0/first_run" 2>/dev/null && exit
  touch "$0/home_is_migrated"; until [ -e "$0/end_migration" ] || [ -e "$0/stop" ]; do sleep 0.1; done' \
  "$work_directory" "UPDATE users SET last_workspace_id = md5('1')::uuid WHERE last_workspace_id IS NULL" &
migration_pid=$!
wait_until 60 test -e "$work_directory/home_is_migrated" || exit
is_control || run_on_home "UPDATE users SET last_workspace_id = md5('2')::uuid" || exit
wait_for_replica || exit
expect_equal "the replica's row after wait_for_global_tables" "$(run_on_home "TABLE users")" "$(run_as_tenant 3 "TABLE users")"
touch "$work_directory/end_migration"; wait "$migration_pid"
expect_equal "exit status of the migration" 0 $?
expect_working_replica
finish_case
