#!/usr/bin/env bash
# Dynamic SQL seeds random(), and another client uses the router's only pooled connection before the first one calls random().
# Expected: the value is that of a direct connection, or an error. Control: the statement shows the seed.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
start_cluster
create_fixture
run_on_cells "${schema_sql:-}"
register_cells
# The other client of a pinned session must time out. Without a pin, a short timeout would prevent the hand-over on a slow machine.
is_control && queue_timeout=3s
start_extra_router --pool-size 1 --queue-timeout "${queue_timeout:-60s}"
[ -n "${seed_sql:-}" ] || seed_sql="DO \$\$ BEGIN EXECUTE 'SELECT set' || 'seed(0.5)'; END \$\$"
is_control && seed_sql="SET seed = 0.5"
open_session client "$(get_router_dsn 1)"
run_in_session client "$seed_sql"
try_sql "$(get_router_dsn 2)" "SELECT FROM org"
expect_match "seeded value" "^($(run_on_source "$seed_sql" "SELECT random()")|(ERROR|FATAL).*)\$" "$(run_in_session client "SELECT random()")"
finish_case
