#!/usr/bin/env bash
# During its move, tenant 1 replaces a parent in two transactions, a DELETE and an INSERT, and its mover restarts between them. No foreign key ties its children to it.
# Expected: the cutover waits, and names the table and the declaration. The owner then has the children.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
start_cluster
create_fixture
run_on_cells "CREATE TABLE part(id int PRIMARY KEY, proj bigint NOT NULL)"
register_cells 'public.part: {parent: {column: proj, table: public.proj}}'
run_on_router "INSERT INTO part VALUES (1, 1), (2, 1)" || exit
start_ready_move
run_on_router "DELETE FROM proj WHERE id = 1" || exit
wait_until 60 has_result "$CELL_2_DSN" "SELECT count(*) FROM part" 0 || exit
stop_mover; restart_processes
request_cutover
has_moved_or_waits() { is_waiting_for 'dangling: true' || [ "$(get_move_field phase)" = moved ]; }
wait_until 120 has_moved_or_waits || exit
expect_match "reason of the wait" 'table public.part has 2 rows.*from: public.part, column: proj.*dangling: true' "$(cellshift move status 1)"
run_on_router "INSERT INTO proj(id, org) VALUES (1, 1)" || exit
run_cutover
expect_equal "children of the parent" 2 "$(run_on_router "SELECT count(*) FROM part WHERE proj = 1")"
finish_case
