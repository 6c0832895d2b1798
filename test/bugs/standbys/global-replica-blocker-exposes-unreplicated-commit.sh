#!/usr/bin/env bash
# A commit that has locked a global row waits for the synchronous standby, and so blocks the cell's replica of that table.
# Another client's wait for the replica must not end that wait: a read of the commit would go back after a failover.
# CONTROL=1 omits that client.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/synchronous_standby.bash"
wait_for_source_session() {
  for _ in {1..300}; do
    [ "$(run_sql "$CELL_1_DSN" "SELECT count(*) FROM pg_stat_activity WHERE $1")" != 0 ] && return
    sleep 0.1
  done
  exit
}
start_cluster --standbys 1
create_fixture
run_on_cells "CREATE TABLE users(id int PRIMARY KEY); CREATE TABLE membership(org int NOT NULL, user_id int REFERENCES users ON DELETE CASCADE, PRIMARY KEY (org, user_id))"
run_on_target "INSERT INTO users VALUES (1)" || exit
printf '%s\n' 'root: {table: public.org, key: id}' 'default_columns: [org]' 'global_home: cell-2' 'tables:' '  public.users: global' \
  '  public.note: {parent: {column: proj, table: public.proj}}' >"$work_directory/tenancy.yaml"
{ apply_tenancy "$work_directory/tenancy.yaml" && cellshift cell add cell-2 --dsn "$CELL_2_DSN" && cellshift cell add cell-1 --dsn "$CELL_1_DSN"; } >/dev/null || exit
run_on_router "SELECT cellshift.wait_for_global_tables()" >/dev/null || exit
run_on_router BEGIN "INSERT INTO membership VALUES (1, 1)" "UPDATE proj SET n = 1 WHERE id = 1" \
  "\\! touch $work_directory/written; until [ -e $work_directory/stop ]; do sleep 0.05; done" COMMIT 2>/dev/null &
for _ in {1..300}; do [ -e "$work_directory/written" ] && break; sleep 0.1; done
run_on_target "DELETE FROM users" || exit
wait_for_source_session "usename <> 'app' AND wait_event = 'transactionid'"
suspend_replication
touch "$work_directory/stop"
wait_for_synchronous_wait
# Each call is refused after 5 s, and the client retries it.
for _ in {1..5}; do
  [ "${CONTROL:-}" = 1 ] && sleep 5 || run_sql "$(get_router_dsn 2)" "SELECT cellshift.wait_for_global_tables()" >/dev/null 2>&1
done
first_read=$(run_on_router "SELECT n FROM proj WHERE id = 1")
fail_over_source
second_read=$(run_on_router "SELECT n FROM proj WHERE id = 1") && [ -n "$first_read" ] || exit
expect_equal "read after the failover" "$first_read" "$second_read"
finish_case
