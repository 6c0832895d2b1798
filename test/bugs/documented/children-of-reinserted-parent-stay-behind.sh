#!/usr/bin/env bash
# B1: during its move, tenant 1 replaces a parent in two transactions, a DELETE and an INSERT. No foreign key ties its children to it.
# Expected: the owner has the children, although the cutover falls between the two. CONTROL=1 inserts before the cutover.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../documented/helpers.bash"
start_cluster
create_fixture
run_on_cells "CREATE TABLE part(id int PRIMARY KEY, proj bigint NOT NULL)"
register_cells 'public.part: {parent: {column: proj, table: public.proj}}'
run_on_router "INSERT INTO part VALUES (1, 1), (2, 1)" || exit
start_ready_move
run_on_router "DELETE FROM proj WHERE id = 1" || exit
# A wait for the parent counts only if it lasts 120 s, since one that ends by itself loses the children too.
is_control || cellshift move cutover 1 --timeout 120s >/dev/null 2>&1 || [ "$(get_move_field phase)" = moved ] || is_waiting_for public.part || exit
run_on_router "INSERT INTO proj(id, org) VALUES (1, 1)" || exit
run_cutover
expect_equal "children of the parent" 2 "$(run_on_router "SELECT count(*) FROM part WHERE proj = 1")"
finish_case
