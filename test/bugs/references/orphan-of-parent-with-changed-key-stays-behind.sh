#!/usr/bin/env bash
# Before its move, tenant 1 changes the key of a project whose parts have no foreign key. It changes that key back after the cutover.
# Expected: the move is refused, or the owner has the parts. CONTROL=1 changes the key back before the move.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
start_cluster
create_fixture
run_on_cells "CREATE TABLE part(id int PRIMARY KEY, proj bigint NOT NULL)"
register_cells 'public.part: {parent: {column: proj, table: public.proj}}'
run_on_router "INSERT INTO proj(id, org) VALUES (50, 1); INSERT INTO part VALUES (1, 50), (2, 50)" && run_on_router "UPDATE proj SET id = 51 WHERE id = 50" || exit
restore_key() { run_on_router "UPDATE proj SET id = 50 WHERE id = 51" || exit; }
is_control && restore_key
expected_refusal='public.part has 2 rows.*dangling: true'
start_move_or_accept_refusal
run_cutover_or_accept_refusal
restore_key
expect_equal "parts of the project" 2 "$(run_on_router "SELECT count(*) FROM part WHERE proj = 50")"
finish_case
