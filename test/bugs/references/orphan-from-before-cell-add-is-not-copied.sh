#!/usr/bin/env bash
# A load in replica role before `cell add` has left a note whose project is missing, and the link allows that. During the move, tenant 1 inserts that project and reads the note.
# Expected: the tenant still reads the note after the cutover. Control: the load follows `cell add`.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
start_cluster
create_fixture
load_orphan() { run_sql "$CELL_1_DSN" "SET session_replication_role = replica" "INSERT INTO note VALUES (10, 50)" || exit; }
is_control || load_orphan
register_cells $'\nreferences: [{from: public.note, column: proj, to: public.proj, dangling: true}]'
is_control && load_orphan
start_move_or_accept_refusal
run_on_router "INSERT INTO proj(id, org) VALUES (50, 1)" || exit
query="SELECT count(*) FROM note JOIN proj ON proj.id = note.proj WHERE org = 1"
expect_equal "notes before the cutover" 1 "$(run_on_router "$query")"
run_cutover_or_accept_refusal
expect_equal "notes after the cutover" 1 "$(run_on_router "$query")"
finish_case
