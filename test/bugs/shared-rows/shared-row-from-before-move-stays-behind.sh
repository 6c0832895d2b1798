#!/usr/bin/env bash
# Tenant 1 inserts a row of the shared table account through the router just before its move starts, and references it after the cutover.
# Expected: the row is present, and the reference is accepted. Control: the row is inserted during the move.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
start_cluster
create_fixture
run_on_cells "CREATE TABLE account(id bigint PRIMARY KEY, name text); CREATE TABLE seat(id bigint PRIMARY KEY, org int NOT NULL, account bigint REFERENCES account); CREATE INDEX ON seat(account)"
register_cells 'public.account: shared'
insert_account() { run_on_router "INSERT INTO account VALUES (7, 'invited')" || exit; }
is_control || insert_account
start_move_or_accept_refusal
is_control && insert_account
run_cutover_or_accept_refusal
expect_equal "acknowledged account" invited "$(run_on_router "SELECT name FROM account WHERE id = 7")"
expect_equal "error of the first reference" "" "$(try_sql "$(get_router_dsn 1)" "INSERT INTO seat VALUES (1, 1, 7)")"
finish_case
