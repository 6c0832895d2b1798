#!/usr/bin/env bash
# Both cells have their own account 5 from before Cellshift; that of cell-1 is tenant 2's. Tenant 1 moves, and references cell-2's account 5. cell-1 is restored.
# Expected: tenant 2 can still write and reference its account, which has never left. CONTROL=1 omits tenant 1's reference.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
. "$(dirname "$0")/../support/restored_cell.bash"
start_cluster
create_fixture
run_on_cells "CREATE TABLE account(id bigint PRIMARY KEY, name text); CREATE TABLE member(id bigint PRIMARY KEY, org int NOT NULL, account bigint REFERENCES account)"
run_on_source "INSERT INTO account VALUES (5, 'alice'); INSERT INTO member VALUES (1, 2, 5)" && run_on_target "INSERT INTO account VALUES (5, 'bob')" || exit
register_cells 'public.account: shared'
copy_cell_files cell-1
wait_until 30 run_on_router "UPDATE proj SET n = 1 WHERE id = 1" || exit
start_ready_move
run_cutover
cellshift move purge 1 --timeout 90s >/dev/null || exit
is_control || run_on_router "INSERT INTO member VALUES (2, 1, 5)" || exit
restore_cell_files cell-1 "$CELL_1_DSN"
wait_until 60 has_result "$CELL_1_DSN" "SELECT cellshift.is_server_recorded()" t || exit
wait_until 30 run_sql "$(get_router_dsn 2)" "UPDATE proj SET n = 1 WHERE id = 3" || exit
expect_equal "tenant 2's write of its account" "" "$(try_sql "$(get_router_dsn 2)" "UPDATE account SET name = 'alice2' WHERE id = 5")"
expect_equal "tenant 2's new reference to its account" "" "$(try_sql "$(get_router_dsn 2)" "INSERT INTO member VALUES (3, 2, 5)")"
finish_case
