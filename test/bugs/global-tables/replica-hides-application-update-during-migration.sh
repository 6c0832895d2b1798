#!/usr/bin/env bash
# A migration sets users.is_admin on every cell. After the home's statement, and before the migration ends, the application revokes it.
# Expected: after wait_for_global_tables, a tenant on the replica reads the revocation. CONTROL=1 revokes it with NULL instead of the value from before the migration.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
. "$(dirname "$0")/../support/global_fixture.bash"
start_cluster
create_global_fixture ", is_admin boolean DEFAULT false"
run_on_source "INSERT INTO users VALUES (1, 'a@example.com')" || exit
register_global_cells
wait_for_replica || exit
# The home's run, which is the second, waits for the file end_migration, as for an index build.
run_migration bash -c 'psql -Xq -v ON_ERROR_STOP=1 -c "$1" || exit; mkdir "$0/first_run" 2>/dev/null && exit
  touch "$0/home_is_migrated"; until [ -e "$0/end_migration" ] || [ -e "$0/stop" ]; do sleep 0.1; done' \
  "$work_directory" "UPDATE users SET is_admin = true WHERE email LIKE '%@example.com'" &
migration_pid=$!
wait_until 60 test -e "$work_directory/home_is_migrated" && wait_for_replica || exit
run_on_home "UPDATE users SET is_admin = $(is_control && echo NULL || echo false)" && wait_for_replica || exit
sleep 3
expect_equal "the replica's row after wait_for_global_tables" "$(run_on_home "TABLE users")" "$(run_as_tenant 3 "TABLE users")"
touch "$work_directory/end_migration"; wait "$migration_pid"; echo "exit status of the migration: $?"
finish_case
