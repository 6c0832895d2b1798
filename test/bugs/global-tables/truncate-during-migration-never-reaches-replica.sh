#!/bin/bash
# The application truncates the global table session on the home while `cellshift migrate` changes an unrelated table.
# Expected: the replica's table is empty too, at the latest after the migration. CONTROL=1 truncates it after the migration.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/global_fixture.bash"
start_cluster
create_global_fixture
run_on_cells "CREATE TABLE session(token text PRIMARY KEY)"
register_global_cells 'public.session: global'
run_on_home "INSERT INTO session VALUES ('a'), ('b')" && wait_for_replica || exit

# The sleep stands for the later steps of the migration.
run_migration sh -c 'psql -Xq -v ON_ERROR_STOP=1 -c "ALTER TABLE proj ADD title text" && sleep 2' >/dev/null 2>&1 &
migrate_pid=$!
wait_until 20 run_on_source "SELECT title FROM proj" >/dev/null 2>&1 || exit
[ "${CONTROL:-0}" = 1 ] || run_on_home "TRUNCATE session" || exit
wait "$migrate_pid" || exit
[ "${CONTROL:-0}" != 1 ] || run_on_home "TRUNCATE session" || exit

sleep 15
wait_for_replica || record_failure "the replica is not current"
cellshift cell list
expect_equal "sessions on the replica" 0 "$(run_as_tenant 3 "SELECT count(*) FROM session")"
finish_case
