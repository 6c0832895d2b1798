#!/usr/bin/env bash
# A client calls setseed and random() in one transaction. Another client uses the router's only pooled connection before the first one calls random() again.
# Expected: the value is that of a direct connection, or an error. Control: no other client.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
start_cluster
create_fixture
register_cells
start_extra_router --pool-size 1 --queue-timeout 3s
seed_sql="DO 'BEGIN PERFORM setseed(0.5); PERFORM random(); END'"
open_session client "$(get_router_dsn 1)"
run_in_session client "$seed_sql"
is_control || try_sql "$(get_router_dsn 2)" "SELECT FROM org"
expect_match "second seeded value" "^($(run_on_source "$seed_sql" "SELECT random()")|(ERROR|FATAL).*)\$" "$(run_in_session client "SELECT random()")"
finish_case
