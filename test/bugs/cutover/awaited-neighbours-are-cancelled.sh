#!/usr/bin/env bash
# An open REPEATABLE READ transaction of tenant 2 has referenced 40 shared rows. A resident of the target has checked a dangling row's constraints twice, and stays open.
# Expected: the cutover waits for both, and cancels neither, until the operator passes --cancel-writers-after. The tenant then moves.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
start_cluster
create_fixture
run_on_cells "CREATE TABLE account(id bigint PRIMARY KEY); CREATE TABLE seat(id bigint PRIMARY KEY, org int NOT NULL, account bigint REFERENCES account); CREATE INDEX ON seat(account);
  CREATE TABLE comment(id bigint PRIMARY KEY, proj bigint NOT NULL); CREATE INDEX ON comment(proj)"
run_on_source "INSERT INTO account SELECT generate_series(1, 100)" || exit
run_on_target "INSERT INTO org VALUES (3)" || exit
register_cells 'public.account: {kind: shared, unreferenced: stay}' 'public.comment: {parent: {column: proj, table: public.proj}}'
start_ready_move
open_session neighbour "$(get_router_dsn 2)"
run_in_session neighbour "BEGIN ISOLATION LEVEL REPEATABLE READ; INSERT INTO seat SELECT id, 2, id FROM generate_series(1, 40) id"
open_session resident "$(get_router_dsn 3)"
run_in_session resident "BEGIN; INSERT INTO comment VALUES (1, 900); SET CONSTRAINTS ALL IMMEDIATE; SET CONSTRAINTS ALL IMMEDIATE"
run_on_router "INSERT INTO seat VALUES (100, 1, 100)" "INSERT INTO proj(id, org) VALUES (50, 1)" || exit
request_cutover
wait_until 60 is_waiting_for 'transaction of pid' || exit
sleep 3
expect_equal "sessions before the flag" "1 1" "$(run_in_session neighbour "SELECT 1") $(run_in_session resident "SELECT 1")"
cellshift move limits 1 --cancel-writers-after 2s >/dev/null || exit
require_phase moved 90s
expect_equal_tables proj seat
finish_case
