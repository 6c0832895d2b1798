#!/usr/bin/env bash
# A session in replica role has deleted a project of tenant 1, and left its note despite a validated foreign key. The tenant inserts that project again after its move.
# Expected: the move is refused, or the tenant then reads the note. Control: it inserts the project before the move.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
start_cluster
create_fixture
register_cells
run_sql "$CELL_1_DSN" "INSERT INTO note VALUES (1, 2)" "SET session_replication_role = replica" "DELETE FROM proj WHERE id = 2" || exit
insert_project() { run_on_router "INSERT INTO proj(id, org) VALUES (2, 1)" || exit; }
is_control && insert_project
expected_refusal='public.note has 1 row'
start_move_or_accept_refusal
run_cutover_or_accept_refusal
is_control || insert_project
expect_equal "notes of the project" 1 "$(run_on_router "SELECT count(*) FROM note WHERE proj = 2")"
finish_case
