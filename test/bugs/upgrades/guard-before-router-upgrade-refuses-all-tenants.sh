#!/usr/bin/env bash
# The operator applies guarded_roles after the upgrade of the controllers, while a router still runs the earlier release.
# Expected: `tenancy apply` names that router and refuses the file, and accepts it after the router's upgrade. The tenant is served throughout.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
. "$(dirname "$0")/../support/earlier_release.bash"
use_release b444a288
start_cluster; create_fixture; register_cells 2>/dev/null
for process in controller-1 mover-1; do upgrade_process $process; done
for dsn in "$CELL_1_DSN" "$CELL_2_DSN"; do wait_until 120 has_current_fence "$dsn" || exit; done
has_running_router() { cellshift processes --json | jq -e '.processes | any(.role == "router" and .state == "up")'; }
wait_until 60 has_running_router || exit
echo 'guarded_roles: [app]' >>"$work_directory/tenancy.yaml"
count_sql="SELECT count(*) FROM proj WHERE org = 1"
expect_match "result with the earlier router" "router .* runs an earlier release" "$(apply_tenancy "$work_directory/tenancy.yaml" 2>&1)"
expect_equal "projects through the earlier router" 2 "$(try_sql "$(get_router_dsn 1)" "$count_sql")"
upgrade_process router-1
wait_until 60 apply_tenancy "$work_directory/tenancy.yaml" || record_failure "the file is refused after the router's upgrade"
expect_equal "projects through the current router" 2 "$(try_sql "$(get_router_dsn 1)" "$count_sql")"
finish_case
