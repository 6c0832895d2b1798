#!/usr/bin/env bash
# One client assigns a custom setting on the router's only pooled connection. A migration then adds the first view that reads it, and another client queries that at once.
# Expected: NULL, as on a direct connection, or an error. Control: the statement itself reads the setting.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
start_cluster
create_fixture
register_cells
start_extra_router --pool-size 1
open_session reader "$(get_router_dsn 2)"
open_session migration "$CELL_1_APP_DSN"
withhold_code_analysis
# The router can replace its first backends, and analyses the code itself if the coordinator is late.
for index in {1..20}; do
  read_sql="SELECT current_setting('app.value_$index', true) IS NULL"
  run_on_router "BEGIN; SET LOCAL app.value_$index = 1; TABLE org; COMMIT" >/dev/null || exit
  [ -z "$(run_in_session migration "CREATE VIEW reader_$index AS $read_sql")" ] || exit
  is_control || read_sql="TABLE reader_$index"
  result=$(run_in_session reader "$read_sql")
  [ "$result" != f ] || break
done
expect_match "result of the read" '^(t|ERROR:  (40001|55000))$' "$result"
finish_case
