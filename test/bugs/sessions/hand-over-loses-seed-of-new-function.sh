#!/usr/bin/env bash
# A migration adds a function that seeds random(). A client calls it at once, and another client then uses the router's only pooled connection.
# Expected: the first client's next value is that of a direct connection, or an error. Control: the statement shows the seed.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
start_cluster
create_fixture
register_cells
start_extra_router --pool-size 1 --queue-timeout 1s
expected="^($(run_on_source "SET seed = 0.5" "SELECT random()")|(ERROR|FATAL).*)\$"
open_session migration "$CELL_1_APP_DSN"
open_session other "$(get_router_dsn 2)"
withhold_code_analysis
# The router analyses the code itself if the coordinator is late.
for index in {1..10}; do
  open_session "client_$index" "$(get_router_dsn 1)"
  seed_sql="SELECT seed_$index()"
  is_control && seed_sql="SET seed = 0.5"
  [ -z "$(run_in_session migration "CREATE FUNCTION seed_$index() RETURNS void LANGUAGE sql AS 'SELECT setseed(0.5)'")" ] || exit
  run_in_session "client_$index" "$seed_sql"
  run_in_session other "SELECT FROM org"
  result=$(run_in_session "client_$index" "SELECT random()")
  [[ $result =~ $expected ]] || break
  close_session "client_$index"
done
expect_match "seeded value" "$expected" "$result"
finish_case
