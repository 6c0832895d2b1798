#!/usr/bin/env bash
# The authority is lost. After `cell add` of the home, and before that of the replica cell-2, the application deletes user 1 and creates a user with that key.
# Tenant 3 on cell-2 then references the new user through a foreign key with ON DELETE CASCADE, on a guarded direct connection.
# Expected: a write is refused, or the acknowledged member survives the recovery (docs/global-tables.md, "Deletions"), also if the operator releases the deleted keys.
# RESTORE=1 restores a backup from before cell-2 instead. CONTROL=1 adds cell-2 before those writes.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/global_fixture.bash"
. "$(dirname "$0")/../support/operator_functions.bash"
add_replica() { cellshift cell add cell-2 --dsn "$CELL_2_DSN" >/dev/null || exit; }
start_cluster
create_global_fixture
run_on_source "INSERT INTO users VALUES (1, 'first@example.com')" || exit
apply_tenancy_file 'public.users: global'
cellshift cell add cell-1 --dsn "$CELL_1_DSN" >/dev/null && cellshift backup "$work_directory/backup" >/dev/null || exit
add_replica
wait_for_replica && wait_until 20 run_as_tenant 3 "INSERT INTO member VALUES (1, 3, 1)" || exit

erase_authority
if [ -n "${RESTORE:-}" ]; then
  cellshift restore "$work_directory/backup" >/dev/null || exit
else
  apply_tenancy_file 'public.users: global'
  cellshift cell add cell-1 --dsn "$CELL_1_DSN" >/dev/null || exit
fi
[ -z "${CONTROL:-}" ] || add_replica
sleep 5
run_on_home "DELETE FROM users WHERE id = 1" || exit
run_sql "$CELL_1_DSN" "SELECT cellshift.release_global_keys('users')" >/dev/null || exit
is_acknowledged=false
run_on_home "INSERT INTO users VALUES (1, 'second@example.com')" &&
  run_on_target "BEGIN; SELECT cellshift.check_owner('3'); INSERT INTO member VALUES (2, 3, 1); COMMIT" >/dev/null && is_acknowledged=true
names_missing_replica() { cellshift cell list | tr -s '\n ' ' ' | grep -q 'while cell cell-2 is not registered'; }
[ -n "${CONTROL:-}" ] || wait_until 30 names_missing_replica || record_failure "cause in the cell list"
[ -n "${CONTROL:-}" ] || add_replica
wait_for_replica && wait_until 20 run_as_tenant 3 "SELECT" || exit
echo "acknowledged: $is_acknowledged"
if $is_acknowledged; then expect_equal "members of tenant 3" 2 "$(run_as_tenant 3 "SELECT string_agg(id::text, ',') FROM member")"; fi
finish_case
