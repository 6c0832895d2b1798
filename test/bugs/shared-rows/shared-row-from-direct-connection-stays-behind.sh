#!/usr/bin/env bash
# During the move, a direct transaction without check_owner updates a row of tenant 1 and inserts a row of the shared table account.
# Expected: the tenant reads that row after the cutover. Control: the transaction calls check_owner.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
start_cluster
create_fixture
run_on_cells "CREATE TABLE account(id bigint PRIMARY KEY, name text); CREATE TABLE seat(id bigint PRIMARY KEY, org int NOT NULL, account bigint REFERENCES account); CREATE INDEX ON seat(account)"
register_cells 'public.account: shared'
start_move_or_accept_refusal
guard="SELECT"; is_control && guard="SELECT FROM cellshift.check_owner('1')"
run_on_source "BEGIN" "$guard" "UPDATE proj SET n = 1 WHERE id = 1" "INSERT INTO account VALUES (7, 'invited')" "COMMIT" || finish_case
run_cutover_or_accept_refusal
expect_equal "acknowledged account" invited "$(run_on_router "SELECT name FROM account WHERE id = 7")"
finish_case
