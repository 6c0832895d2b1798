#!/usr/bin/env bash
# A REPEATABLE READ transaction of tenant 2 is open across the cutover of tenant 1. It then deletes its own project and that project's comment, which has no foreign key.
# Expected: it commits. Control: no cutover.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
start_cluster
create_fixture
run_on_cells "CREATE TABLE comment(id bigint PRIMARY KEY, proj bigint NOT NULL); CREATE INDEX ON comment(proj)"
run_on_source "INSERT INTO comment VALUES (1, 3)" || exit
register_cells 'public.comment: {parent: {column: proj, table: public.proj}}'
start_ready_move
open_session neighbour "$(get_router_dsn 2)"
run_in_session neighbour "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT FROM org"
is_control || run_cutover_or_accept_refusal
expect_equal "errors of tenant 2" "" "$(run_in_session neighbour "DELETE FROM proj WHERE id = 3; DELETE FROM comment WHERE proj = 3; COMMIT")"
finish_case
