#!/usr/bin/env bash
# Three tenants move to cell-2. cell-1 is then restored from an earlier backup while cell-2 hangs. The schema has an empty shared table.
# Expected: tenant 2, which never moved, is served after at most one wait for cell-2. CONTROL=1 leaves cell-2 running.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
. "$(dirname "$0")/../support/restored_cell.bash"
start_cluster
create_fixture
run_on_cells "CREATE TABLE account(id bigint PRIMARY KEY); CREATE TABLE member(id bigint PRIMARY KEY, org int NOT NULL, account bigint REFERENCES account)"
run_on_source "INSERT INTO org SELECT generate_series(11, 13)" || exit
register_cells 'public.account: shared'
copy_cell_files cell-1
for tenant in {11..13}; do cellshift move start $tenant --to cell-2 >/dev/null || exit; done
for tenant in {11..13}; do cellshift move wait $tenant --phase moved --timeout 90s >/dev/null || exit; done
is_control || pause_node cell-2
restore_cell_files cell-1 "$CELL_1_DSN"
wait_until 90 has_result "$(get_router_dsn 2)" "UPDATE proj SET n = 1 WHERE id = 3 RETURNING n" 1 || record_failure "write of tenant 2"
expected_count=1; is_control && expected_count=0
expect_equal "timeouts of connections to the owner" $expected_count "$(grep -c 'rows of a departed tenant are found.*unreachable' "$cluster_directory/controller-1.log")"
is_control || resume_node cell-2
finish_case
