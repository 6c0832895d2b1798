#!/usr/bin/env bash
# During the move, transactions of tenant 1, routed or with a repeated check_owner, run RESET ALL and then insert a row of the shared table account.
# Expected: the tenant reads every row after the cutover. Control: no RESET ALL.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
start_cluster
create_fixture
run_on_cells "CREATE TABLE account(id bigint PRIMARY KEY, name text); CREATE TABLE seat(id bigint PRIMARY KEY, org int NOT NULL, account bigint REFERENCES account); CREATE INDEX ON seat(account)"
register_cells 'public.account: shared'
start_ready_move
reset_statement="RESET ALL"; is_control && reset_statement="RESET work_mem"
run_on_router "BEGIN" "UPDATE proj SET n = 1 WHERE id = 1" "$reset_statement" "INSERT INTO account VALUES (7, 'separate')" "COMMIT" || exit
run_on_router "SET cellshift.edit_query_strings = on" "BEGIN; UPDATE proj SET n = 2 WHERE id = 1; $reset_statement; INSERT INTO account VALUES (8, 'batched'); COMMIT" || exit
run_on_router "SET cellshift.edit_query_strings = on" "$reset_statement; INSERT INTO account VALUES (9, 'implicit')" || exit
run_on_source "BEGIN" "SELECT FROM cellshift.check_owner('1')" "$reset_statement" "SELECT FROM cellshift.check_owner('1')" "INSERT INTO account VALUES (10, 'direct')" "COMMIT" || exit
run_cutover
expect_equal "acknowledged accounts" separate,batched,implicit,direct "$(run_on_router "SELECT string_agg(name, ',' ORDER BY id) FROM account")"
finish_case
