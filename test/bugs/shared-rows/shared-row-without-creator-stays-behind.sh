#!/bin/bash
# Before `cell add`, the application inserts a row of the shared table account and one of the immutable table blob. Tenant 1 references them after the cutover.
# Expected: the move is refused, or the references are accepted. Control: the tenant inserts the rows through the router.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
start_cluster
create_fixture
run_on_cells "CREATE TABLE account(id bigint PRIMARY KEY); CREATE TABLE blob(id bigint PRIMARY KEY);
  CREATE TABLE seat(id bigint PRIMARY KEY, org int NOT NULL, account bigint REFERENCES account, blob bigint REFERENCES blob); CREATE INDEX ON seat(account); CREATE INDEX ON seat(blob)"
insert_sql="INSERT INTO account VALUES (7); INSERT INTO blob VALUES (8)"
is_control || run_on_source "$insert_sql" || exit
register_cells 'public.account: shared' 'public.blob: {kind: shared, immutable: true}'
if is_control; then run_on_router "$insert_sql" || exit; fi
start_move_or_accept_refusal
run_cutover_or_accept_refusal
expect_equal "error of the reference to the shared row" "" "$(try_sql "$(get_router_dsn 1)" "INSERT INTO seat VALUES (1, 1, 7, NULL)")"
expect_equal "error of the reference to the immutable row" "" "$(try_sql "$(get_router_dsn 1)" "INSERT INTO seat VALUES (2, 1, NULL, 8)")"
finish_case
