#!/usr/bin/env bash
# A deferrable unique constraint has neither the tenant column nor a parent column. A resident of the target updates its own row and keeps the transaction open.
# Tenant 1 then changes one row. Expected: the target has the change within 20 s. CONTROL=1 adds the tenant column to the constraint.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
start_cluster
create_fixture
columns=position; is_control && columns="org, position"
run_on_cells "CREATE TABLE card(id bigint PRIMARY KEY, org int NOT NULL, position int, title text, UNIQUE ($columns) DEFERRABLE INITIALLY DEFERRED)"
run_on_source "INSERT INTO card VALUES (1, 1, 1, 'old')" || exit
run_on_target "INSERT INTO org VALUES (3); INSERT INTO card VALUES (100, 3, 100, 'old')" || exit
register_cells
start_ready_move
open_session resident "$CELL_2_APP_DSN"
[ "$(run_in_session resident "BEGIN; UPDATE card SET title = 'new' WHERE id = 100 RETURNING id")" = 100 ] || exit
run_on_source "UPDATE card SET title = 'new', position = 2 WHERE id = 1" || exit
title_sql="SELECT title FROM card WHERE id = 1"
wait_until 20 has_result "$CELL_2_DSN" "$title_sql" new
echo "waiting for: $(get_move_field waiting_for)$(get_move_field error)"
expect_equal "title of tenant 1 on the target" new "$(run_sql "$CELL_2_DSN" "$title_sql")"
finish_case
