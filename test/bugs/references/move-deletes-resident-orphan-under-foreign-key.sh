#!/usr/bin/env bash
# A resident of the target deletes its project 1 in replica role, after `cell add`. Its comment stays, and is still the resident's through the fallback column.
# Tenant 1, which has a project 1 too, moves there. Expected: the resident keeps its comment. Control: the link has no foreign key, so the move is refused.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
start_cluster
create_fixture
foreign_key="REFERENCES proj"; is_control && foreign_key=
run_on_cells "CREATE TABLE comment(id bigint PRIMARY KEY, proj bigint $foreign_key, org int NOT NULL, body text); CREATE INDEX ON comment(proj)"
run_on_target "INSERT INTO org VALUES (3); INSERT INTO proj(id, org) VALUES (1, 3); INSERT INTO comment VALUES (30, 1, 3, 'resident')" || exit
register_cells 'public.comment: {any_of: [{parent: {column: proj, table: public.proj}}, {column: org}]}'
run_sql "$CELL_2_DSN" "SET session_replication_role = replica" "DELETE FROM proj WHERE id = 1" || exit
cellshift move start 1 --to cell-2 --wait --timeout 60s >/dev/null 2>&1
echo "phase $(get_move_field phase): $(get_move_field waiting_for)$(get_move_field error)"
expect_equal "comments of the resident" resident "$(run_sql "$(get_router_dsn 3)" "SELECT body FROM comment WHERE org = 3")"
finish_case
