#!/usr/bin/env bash
# An administrator disables a role on cell-2. A new client logs in through the router without a tenant, and then names a tenant of that cell.
# Expected: 10 s later its write is refused. CONTROL=1 names the tenant in the login.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
start_cluster
create_fixture
run_on_target "INSERT INTO org VALUES (3); INSERT INTO proj(id, org) VALUES (9, 3)" || exit
register_cells
export PGOPTIONS='-c cellshift.session_tenant=on'
run_as_admin_on_cells "CREATE ROLE support LOGIN PASSWORD 'original'" "GRANT SELECT, UPDATE ON proj TO support"
printf '\n%s\n' support:original >>"$cluster_directory/router-users"
kill -HUP "$(get_node_pid router-1)"
dsn=$ROUTER_1_DSN; is_control && dsn=$(get_router_dsn 3)
run_write() { run_sql "postgres://support:original@${dsn#*@}" "SET cellshift.tenant = 3" "UPDATE proj SET n = n + 1 WHERE id = 9 RETURNING 'committed'"; }
wait_until 30 run_write >/dev/null || exit
run_sql "$CELL_2_DSN" "ALTER ROLE support NOLOGIN" || exit
sleep 10
expect_equal "write of a new session" "" "$(run_write)"
finish_case
