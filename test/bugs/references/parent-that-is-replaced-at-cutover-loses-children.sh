#!/usr/bin/env bash
# During its move, tenant 1 replaces a parent in two transactions, and the cutover is requested between them. No foreign key ties its children to it.
# Expected: the owner has the children. The tenant also changes another parent's key, whose child delays the cutover until it is deleted.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
start_cluster
create_fixture
run_on_cells "CREATE TABLE part(id int PRIMARY KEY, proj bigint NOT NULL)"
register_cells 'public.part: {parent: {column: proj, table: public.proj}}'
run_on_router "INSERT INTO part VALUES (1, 1), (2, 1), (3, 2)" || exit
start_ready_move
run_on_router "DELETE FROM proj WHERE id = 1" || exit
has_moved_or_waits() { is_waiting_for public.part || [ "$(get_move_field phase)" = moved ]; }
request_cutover
wait_until 120 has_moved_or_waits || exit
run_on_router "INSERT INTO proj(id, org) VALUES (1, 1), (50, 1); INSERT INTO part VALUES (4, 50); UPDATE proj SET id = 51 WHERE id = 50" || exit
wait_until 60 is_waiting_for 'proj.=.50' || record_failure "wait for the child of a changed key"
run_on_router "DELETE FROM part WHERE id = 4" || exit
run_cutover
expect_equal "children of the parent" 2 "$(run_on_router "SELECT count(*) FROM part WHERE proj = 1")"
expect_equal "owner" cell-2 "$(get_owner_cell)"
finish_case
