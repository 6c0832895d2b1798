#!/usr/bin/env bash
# A REPEATABLE READ transaction of tenant 2 is open across the cutover of tenant 1. It then deletes a comment whose project an earlier transaction has deleted.
# Expected: it commits. Control: no cutover.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
start_cluster
create_fixture
run_on_cells "CREATE TABLE comment(id bigint PRIMARY KEY, proj bigint NOT NULL); CREATE INDEX ON comment(proj)"
run_on_source "INSERT INTO comment VALUES (1, 4)" || exit
register_cells 'public.comment: {parent: {column: proj, table: public.proj}}'$'\n''references: [{from: public.comment, column: proj, to: public.proj, dangling: true}]'
start_ready_move
open_session neighbour "$(get_router_dsn 2)"
run_in_session neighbour "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT FROM org"
is_control || run_cutover_or_accept_refusal
expect_equal "errors of tenant 2" "" "$(run_in_session neighbour "DELETE FROM comment WHERE proj = 4; COMMIT")"
finish_case
