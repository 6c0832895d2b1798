#!/usr/bin/env bash
# A client of tenant 2 runs SET LOCAL of a setting that no code of the cell reads. A client of tenant 1 then gets the only pooled connection, and reads the setting in its second query.
# Expected: the setting is NULL. Control: the read is its first query.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
start_cluster
create_fixture
register_cells
start_extra_router --pool-size 1
backend_sql="SELECT pid FROM pg_stat_activity WHERE state = 'active' AND query = current_query()"
open_session client "$(get_router_dsn 1)"
# The router can replace its first backends.
inherit_backend() {
  local process_id; process_id=$(run_sql "$(get_router_dsn 2)" BEGIN "SET LOCAL app.project = 'c'" "$backend_sql" COMMIT) || exit
  is_control || [ "$(run_in_session client "BEGIN; $backend_sql")" = "$process_id" ] || { run_in_session client ROLLBACK; false; }
}
wait_until 60 inherit_backend || exit
expect_equal "the setting is NULL" t "$(run_in_session client "SELECT current_setting('app.project', true) IS NULL")"
finish_case
