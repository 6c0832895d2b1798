#!/usr/bin/env bash
# docs/deployment.md: "write the new verifier to the file, reload, log in once through each router, and then change the cells in any order".
# The users file had the old password as text, which is the other documented form. CONTROL=1 starts from the old verifier.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
start_cluster
create_fixture
register_cells
reload_count=0
has_reloaded() { (($(grep -c 'reloaded the users file' "$cluster_directory/router-1.log") >= reload_count)); }
# reload_users SECRET makes SECRET the password or verifier of the role app.
reload_users() {
  echo "app:$1" >"$cluster_directory/router-users"; reload_count=$((reload_count + 1))
  kill -HUP "$(get_node_pid router-1)" && wait_until 30 has_reloaded || exit
}
get_verifier() { run_sql "$CELL_1_DSN" "SELECT rolpassword FROM pg_authid WHERE rolname = '$1'"; }
old_secret=${ROUTER_1_DSN#*app:}; old_secret=${old_secret%%@*}
if is_control; then old_secret=$(get_verifier app); fi
reload_users "$old_secret"
open_session client "$(get_router_dsn 1)"
[ "$(run_in_session client "SELECT count(*) FROM proj WHERE org = 1")" = 2 ] || exit

run_sql "$CELL_1_DSN" "CREATE ROLE next_password PASSWORD 'rotated'" || exit
reload_users "$(get_verifier next_password)"
# This closes the pooled connections, as the router does after a minute without use.
run_sql "$CELL_1_DSN" "SELECT pg_terminate_backend(pid, 5000) FROM pg_stat_activity WHERE usename = 'app'" >/dev/null || exit
ROUTER_1_DSN="postgres://app:rotated@${ROUTER_1_DSN#*@}"
wait_until 5 has_result "$(get_router_dsn 1)" "SELECT count(*) FROM proj WHERE org = 1" 2
expect_equal "new session" 2 "$(run_on_router "SELECT count(*) FROM proj WHERE org = 1" 2>&1)"
expect_equal "open session" 2 "$(run_in_session client "SELECT count(*) FROM proj WHERE org = 1")"
finish_case
