#!/usr/bin/env bash
# An open transaction of tenant 2 has referenced 40 shared rows of its own. Tenant 1 references another, older shared row, and the operator requests the cutover.
# Expected: the tenant moves within 40 s. Control: the transaction has referenced 5 rows.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
start_cluster
create_fixture
run_on_cells "CREATE TABLE account(id bigint PRIMARY KEY); CREATE TABLE seat(id bigint PRIMARY KEY, org int NOT NULL, account bigint REFERENCES account); CREATE INDEX ON seat(account)"
run_on_source "INSERT INTO account SELECT generate_series(1, 100)" || exit
register_cells 'public.account: {kind: shared, unreferenced: stay}'
start_ready_move
row_count=40; is_control && row_count=5
open_session neighbour "$(get_router_dsn 2)"
run_in_session neighbour "BEGIN; INSERT INTO seat SELECT id, 2, id FROM generate_series(1, $row_count) id"
run_on_router "INSERT INTO seat VALUES (100, 1, 100)" || exit
request_cutover
require_phase moved 40s
finish_case
