#!/usr/bin/env bash
# The sign-up cell, cell-1, accepts the chosen key 7, and hangs before a controller has registered that. `tenant create 7 --cell cell-2` then fails, because cell-1 does not answer.
# Expected: cell-2 still refuses a sign-up with that key, and the first customer is routed afterwards. CONTROL=1 omits `tenant create`.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
start_cluster
create_fixture
register_cells
echo 'sign_up_cells: [cell-1]' >>"$work_directory/tenancy.yaml"
apply_tenancy "$work_directory/tenancy.yaml" >/dev/null || exit
wait_until 30 has_result "$CELL_1_DSN" "SELECT is_exclusive FROM cellshift.sign_up_policy" t || exit
pause_node controller-1 # This only makes the next two steps precede the registration.
run_on_source "INSERT INTO org VALUES (7)" || exit
pause_node cell-1
resume_node controller-1
is_control || { cellshift tenant create 7 --cell cell-2 && exit; }
expect_equal "second sign-up" refused "$(run_on_target "INSERT INTO org VALUES (7)" 2>/dev/null && echo accepted || echo refused)"
resume_node cell-1
wait_until 60 has_result "$(get_router_dsn 7)" "SELECT id FROM org WHERE id = 7" 7
expect_equal "root row of the first customer" 7 "$(try_sql "$(get_router_dsn 7)" "SELECT id FROM org WHERE id = 7" | cut -c1-170)"
finish_case
