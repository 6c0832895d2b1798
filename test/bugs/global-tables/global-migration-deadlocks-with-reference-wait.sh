#!/usr/bin/env bash
# A tenant on a replica references a new global row, and waits for it. `cellshift migrate` then adds a column to the global table.
# The mover is suspended only to order those two. Expected: no session stays blocked until the wait's timeout of 5 s. CONTROL=1 alters another table.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
start_cluster
create_fixture
run_on_target "INSERT INTO org VALUES (3)" || exit
run_on_cells "CREATE TABLE account(id bigint PRIMARY KEY); CREATE TABLE member(id bigint PRIMARY KEY, org int NOT NULL, account bigint REFERENCES account)"
printf '%s\n' 'root: {table: public.org, key: id}' 'default_columns: [org]' 'global_home: cell-1' 'tables:' \
  '  public.note: {parent: {column: proj, table: public.proj}}' '  public.account: global' >"$work_directory/tenancy.yaml"
{ apply_tenancy "$work_directory/tenancy.yaml" && cellshift cell add cell-1 --dsn "$CELL_1_DSN" && cellshift cell add cell-2 --dsn "$CELL_2_DSN"; } >/dev/null || exit
table=account; is_control && table=proj
password=${CELL_1_APP_DSN#*app:}
PGUSER=app PGPASSWORD=${password%%@*} cellshift migrate -- bash -c '
  if [ "$CELLSHIFT_CELL" = cell-2 ]; then touch "$1/home_migrated"; until [ -e "$1/continue" ] || [ -e "$1/stop" ]; do sleep 0.02; done; fi
  psql -Xq -c "ALTER TABLE $2 ADD locale text" && touch "$1/$CELLSHIFT_CELL.migrated"' migrator "$work_directory" "$table" &
migration_pid=$!
wait_until 60 test -e "$work_directory/home_migrated" || exit
open_session tenant "$(get_router_dsn 3)"
run_on_target "SELECT cellshift.wait_for_global_tables()" >/dev/null || exit

pause_node mover-1
run_on_source "INSERT INTO account(id) VALUES (1)" || exit
send_to_session tenant '\set VERBOSITY terse
INSERT INTO member VALUES (1, 3, 1)'
wait_until 30 has_result "$CELL_2_DSN" "SELECT count(*) FROM pg_stat_activity WHERE wait_event = 'PgSleep' AND usename = 'app'" 1 || exit
touch "$work_directory/continue"
has_started_migration() {
  [ -e "$work_directory/cell-2.migrated" ] || has_result "$CELL_2_DSN" "SELECT count(*) FROM pg_locks WHERE mode = 'AccessExclusiveLock' AND NOT granted" 1
}
wait_until 30 has_started_migration || exit
resume_node mover-1
result=$(read_from_session tenant)
echo "result of the tenant's write: $result"
expect_equal "timeouts of the tenant's write" 0 "$(grep -c 'have not caught up' <<<"$result")"
wait "$migration_pid" || record_failure "migration failed"
finish_case
