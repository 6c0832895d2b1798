#!/usr/bin/env bash
# A stale direct connection inserts a row with a number from the tenant's own sequence on the old cell, after the cutover.
# Expected: the retryable 40001. Control: the insert has a constant instead.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
start_cluster
create_fixture
run_on_source "CREATE SEQUENCE project_number_1" || exit
register_cells $'\nsequences: {"public.project_number_{tenant}": tenant}'
start_ready_move
run_cutover
number="nextval('project_number_1')"; is_control && number=1
expect_equal "error on the old cell" "ERROR:  40001" "$(try_sql "$CELL_1_APP_DSN" "INSERT INTO proj(id, org, n) VALUES (50, 1, $number)")"
finish_case
