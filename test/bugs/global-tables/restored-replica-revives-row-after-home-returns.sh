#!/usr/bin/env bash
# The replica cell-3 is backed up. The home deletes user 1, and every replica applies that. The home then changes to cell-2 and back, by the steps
# of docs/global-tables.md. Later cell-3 is restored from its backup.
# Expected: the acknowledged deletion stays in effect on the home, which has lost nothing. CONTROL=1 keeps the home.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
. "$(dirname "$0")/../support/global_fixture.bash"
. "$(dirname "$0")/../support/restored_cell.bash"
start_cluster --cells 3
create_global_fixture
pg_dump --schema-only --no-owner "$CELL_1_APP_DSN" | run_sql "$CELL_3_APP_DSN" >/dev/null || exit
run_on_source "INSERT INTO users VALUES (1, 'deleted@example.com'), (2, 'kept@example.com')" || exit
register_global_cells
cellshift cell add cell-3 --dsn "$CELL_3_DSN" >/dev/null || exit
wait_for_third_cell() { wait_until 30 run_sql "$CELL_3_APP_DSN" "SELECT cellshift.wait_for_global_tables()" >/dev/null 2>&1; }
wait_for_third_cell || exit
copy_cell_files cell-3
run_on_home "DELETE FROM users WHERE id = 1" && wait_for_replica && wait_for_third_cell || exit
if [ -z "${CONTROL:-}" ]; then
  apply_tenancy_file 'public.users: reference'
  GLOBAL_HOME=cell-2
  apply_tenancy_file 'public.users: global'
  wait_for_third_cell || exit
  apply_tenancy_file 'public.users: reference'
  GLOBAL_HOME=cell-1
  apply_tenancy_file 'public.users: global'
fi
list_users() { run_on_home "SELECT string_agg(id::text, ',' ORDER BY id) FROM users"; }
[ "$(list_users)" = 2 ] || exit

restore_cell_files cell-3 "$CELL_3_DSN"
has_conflict() { [[ $(cellshift cell list 2>&1) == *conflict* ]]; }
is_current() { run_sql "$CELL_3_APP_DSN" "SELECT cellshift.wait_for_global_tables()" >/dev/null 2>&1 && has_result "$CELL_3_APP_DSN" "SELECT count(*) FROM users WHERE id = 3" 1; }
has_conflict_or_is_current() { has_conflict || is_current; }
run_on_home "INSERT INTO users VALUES (3, 'new@example.com')" || exit
wait_until 120 has_conflict_or_is_current || exit
expect_equal "users on the home" 2,3 "$(list_users)"
if has_conflict; then
  run_sql "$CELL_3_DSN" "SET cellshift.mover = on; SET session_replication_role = replica; DELETE FROM users WHERE id = 1" || exit
  wait_until 120 is_current || record_failure "cell-3 has not resumed after the conflict's remedy"
fi
finish_case
