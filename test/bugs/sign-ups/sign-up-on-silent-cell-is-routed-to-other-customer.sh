#!/usr/bin/env bash
# Two customers sign up with the key 9 between two scans of the controller: one on cell-2, which then stops answering, and one on cell-1.
# Expected: one sign-up fails, or the router refuses the key. Control: cell-2 keeps answering.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
start_cluster
create_fixture
register_cells
pause_node controller-1
errors=$(try_sql "$CELL_2_APP_DSN" "INSERT INTO org VALUES (9); INSERT INTO proj(id, org, path) VALUES (92, 9, 'second')")
errors+=$(try_sql "$CELL_1_APP_DSN" "INSERT INTO org VALUES (9); INSERT INTO proj(id, org, path) VALUES (91, 9, 'first')")
is_control || pause_node cell-2
resume_node controller-1
[ -z "$errors" ] || { echo "a sign-up has failed: $errors"; finish_case; }
if wait_until 30 has_result "$(get_router_dsn 9)" "SELECT path FROM proj WHERE org = 9" first; then
  record_failure "the customer of cell-2 reads the project of the customer of cell-1"
fi
finish_case
