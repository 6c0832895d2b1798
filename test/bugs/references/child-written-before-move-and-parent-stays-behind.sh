#!/usr/bin/env bash
# Before its move starts, tenant 1 writes a child through a router. It inserts the parent, which no foreign key enforces, after requesting the cutover.
# Expected: the owner has the child. CONTROL=1 writes the child during the move, which delays the cutover.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
start_cluster
create_fixture
run_on_cells "CREATE TABLE part(id int PRIMARY KEY, proj bigint NOT NULL)"
register_cells 'public.part: {parent: {column: proj, table: public.proj}}'
is_control || run_on_router "INSERT INTO part VALUES (1, 9)" || exit
start_move_or_accept_refusal
! is_control || run_on_router "INSERT INTO part VALUES (1, 9)" || exit
request_cutover
has_moved_or_waits() { [ "$(get_move_field phase)" = moved ] || is_waiting_for public.part; }
wait_until 60 has_moved_or_waits || exit
run_on_router "INSERT INTO proj(id, org) VALUES (9, 1)" || exit
require_phase moved
expect_equal "children of the parent" 1 "$(run_on_router "SELECT count(*) FROM part WHERE proj = 9")"
finish_case
