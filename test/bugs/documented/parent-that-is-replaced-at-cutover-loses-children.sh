#!/usr/bin/env bash
# During its move, tenant 1 replaces a parent in two transactions, and the cutover is requested between them. No foreign key ties its children to it.
# Expected: the owner has the children if the INSERT follows within 5 s. A slower run checks only the last step.
# The tenant also deletes another parent for good, whose child must not prevent the cutover.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/helpers.bash"
start_cluster
create_fixture
run_on_cells "CREATE TABLE part(id int PRIMARY KEY, proj bigint NOT NULL)"
register_cells 'public.part: {parent: {column: proj, table: public.proj}}'
run_on_router "INSERT INTO part VALUES (1, 1), (2, 1), (3, 2)" || exit
start_ready_move
start_time_us=${EPOCHREALTIME//[!0-9]/}
run_on_router "DELETE FROM proj WHERE id = 1" || exit
has_moved_or_waits() { is_waiting_for public.part || [ "$(get_move_field phase)" = moved ]; }
request_cutover
wait_until 120 has_moved_or_waits || exit
run_on_router "INSERT INTO proj(id, org) VALUES (1, 1); DELETE FROM proj WHERE id = 2" || exit
gap_us=$((${EPOCHREALTIME//[!0-9]/} - start_time_us))
echo "the parent was absent for at most $gap_us µs"
run_cutover
((gap_us >= 5000000)) || expect_equal "children of the parent" 2 "$(run_on_router "SELECT count(*) FROM part WHERE proj = 1")"
expect_equal "owner" cell-2 "$(get_owner_cell)"
finish_case
