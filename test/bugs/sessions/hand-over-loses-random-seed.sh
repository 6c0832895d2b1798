#!/usr/bin/env bash
# A client calls setseed, and another client uses the router's only pooled connection before the first one calls random().
# Expected: the value is that of a direct connection, or an error. Control: no other client.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
start_cluster
create_fixture
register_cells
start_extra_router --pool-size 1 --queue-timeout 3s
open_session client "$(get_router_dsn 1)"
run_in_session client "SELECT FROM setseed(0.5)"
is_control || try_sql "$(get_router_dsn 2)" "SELECT FROM org"
expect_match "seeded value" "^($(run_on_source "SELECT FROM setseed(0.5)" "SELECT random()")|(ERROR|FATAL).*)\$" "$(run_in_session client "SELECT random()")"
finish_case
