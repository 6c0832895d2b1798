#!/usr/bin/env bash
# The table proj has hide_unowned. After the move, a SELECT on the old cell has the word update in a string literal.
# Expected: it does not see the old copy. Control: the literal is another word.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
start_cluster
create_fixture
register_cells 'public.proj: {column: org, hide_unowned: true}'
start_ready_move
run_cutover
literal=update; is_control && literal=create
expect_match "visible rows of the old copy" '^(0|ERROR:  40001)$' "$(try_sql "$CELL_1_APP_DSN" "SELECT count(*) FROM proj WHERE org = 1 AND path <> '$literal'")"
expect_equal "upsert of a hidden row" "ERROR:  40001" "$(try_sql "$CELL_1_APP_DSN" "INSERT INTO proj(id, org) VALUES (1, 1) ON CONFLICT (id) DO UPDATE SET n = 5")"
finish_case
