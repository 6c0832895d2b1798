#!/bin/bash
# `cellshift migrate` renames a global table, the home first. The application writes that table on the home before
# the migration has reached the replica. Expected: the replica receives those writes, and runs the deletion's cascade.
# CONTROL=1 adds a column instead of renaming the table.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/global_fixture.bash"
start_cluster
create_global_fixture
register_global_cells 'public.accounts: global'
run_on_home "INSERT INTO users VALUES (1, 'old@example.com'), (2, 'deleted@example.com')" || exit
run_as_tenant 3 "INSERT INTO member VALUES (1, 3, 1), (2, 3, 2)" || exit

table=accounts migration="ALTER TABLE users RENAME TO accounts"
[ "${CONTROL:-0}" = 1 ] && table=users migration="ALTER TABLE users ADD COLUMN name text"
# The sleep stands for the later steps of the migration.
run_migration sh -c 'psql -Xq -v ON_ERROR_STOP=1 -c "$0" && sleep 2' "$migration" >"$work_directory/migrate.log" 2>&1 &
migrate_pid=$!
wait_until 20 run_on_home "SELECT FROM $table" >/dev/null 2>&1 || { cat "$work_directory/migrate.log"; exit; }
run_on_home "INSERT INTO $table VALUES (3, 'inserted@example.com')" "UPDATE $table SET email = 'updated@example.com' WHERE id = 1" "DELETE FROM $table WHERE id = 2" || exit
wait "$migrate_pid" || { cat "$work_directory/migrate.log"; exit; }

sleep 20
wait_for_replica || record_failure "the replica is not current"
cellshift cell list
query="SELECT string_agg(id || ' ' || email, ', ' ORDER BY id) FROM $table"
expect_equal "rows of the replica" "$(run_on_home "$query")" "$(run_as_tenant 3 "$query")"
expect_equal "members of the deleted user" 0 "$(run_as_tenant 3 "SELECT count(*) FROM member WHERE user_id = 2")"
expect_equal "reference to the inserted user" "" "$(run_as_tenant 3 "INSERT INTO member VALUES (3, 3, 3)" 2>&1 | head -1)"
finish_case
