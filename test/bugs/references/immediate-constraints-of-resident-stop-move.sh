#!/usr/bin/env bash
# A resident of the target runs SET CONSTRAINTS ALL IMMEDIATE, inserts a row whose parent is absent, and stays open. Tenant 1 inserts an unrelated parent.
# Expected: the cutover ends within 40 s. Control: the constraints stay deferred.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
start_cluster
create_fixture
run_on_cells "CREATE TABLE comment(id bigint PRIMARY KEY, proj bigint NOT NULL); CREATE INDEX ON comment(proj)"
run_on_target "INSERT INTO org VALUES (3)" || exit
register_cells 'public.comment: {parent: {column: proj, table: public.proj}}'
start_ready_move
open_session resident "$(get_router_dsn 3)"
constraint_mode=IMMEDIATE; is_control && constraint_mode=DEFERRED
run_in_session resident "BEGIN; SET CONSTRAINTS ALL $constraint_mode; INSERT INTO comment VALUES (1, 900)"
run_on_router "INSERT INTO proj(id, org) VALUES (50, 1)" || exit
request_cutover
require_phase moved 40s
finish_case
