#!/usr/bin/env bash
# Tenant 1 is isolated in a database beside cell-2, and cell-2 is removed.
# Expected: the removal drops the role of cell-2, and the isolated cell keeps serving. CONTROL=1 isolates no tenant.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
start_cluster
create_fixture
run_on_target "INSERT INTO org VALUES (3); INSERT INTO proj(id, org) VALUES (1, 3)" || exit
register_cells
is_control || cellshift move start 1 --to cell-2 --on-collision isolate --wait --timeout 90s >/dev/null || exit
cellshift cell remove cell-2 --delete-routes >/dev/null || exit
expect_equal "roles of the removed cell" "" "$(run_sql "$CELL_2_DSN" "SELECT string_agg(rolname, ' ') FROM pg_roles WHERE split_part(rolname, '$', 1) = 'cellshift_cell_app'")"
wait_until 30 has_result "$(get_router_dsn 1)" "UPDATE proj SET n = 1 WHERE id = 1 RETURNING n" 1 || record_failure "write of tenant 1"
finish_case
