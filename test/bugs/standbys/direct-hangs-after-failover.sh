#!/usr/bin/env bash
# A direct client has a pooled connection to cell-1's primary. That server stops responding, and its standby is promoted.
# Expected: the client's next transaction runs on the new primary within its 30 s timeout, as a router's does.
# CONTROL=1 ends the old primary instead, which closes its connections.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
. "$(dirname "$0")/../support/direct_client.bash"
build_direct_client
start_cluster --standbys 1
create_fixture
register_cells
read_sql="SELECT path FROM proj WHERE id = 1"
start_direct_client
run_direct "$read_sql"
[ "$direct_result" = a ] || exit
if is_control; then stop_node cell-1 QUIT; else pause_node cell-1; fi
run_sql "$(get_server_dsn "$CELL_1_DSN" 2)" "ALTER SYSTEM SET synchronous_standby_names = ''" "SELECT pg_reload_conf(), pg_promote()" >/dev/null || exit
wait_until 40 has_result "$(get_router_dsn 1)" "$read_sql" a || exit
run_direct "$read_sql"
expect_equal "result of the direct client" a "$direct_result"
finish_case
