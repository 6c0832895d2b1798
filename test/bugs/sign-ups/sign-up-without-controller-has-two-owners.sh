#!/usr/bin/env bash
# While the controller is down, two customers sign up with the key 9, one on each cell, and each writes a project.
# Expected: only the first cell accepts that key, and the other one a key from `tenant create`. Control: the controller runs, and the second sign-up follows 5 s later.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
start_cluster
create_fixture
register_cells $'\nsign_up_cells:' # The default applies.
is_control || stop_node controller-1 KILL
sign_up() { try_sql "$1" "INSERT INTO org VALUES (9)" "INSERT INTO proj(id, org) VALUES (90, 9)" >/dev/null && accepted_count=$((accepted_count + 1)); }
accepted_count=0
sign_up "$CELL_1_APP_DSN"; sleep 5; sign_up "$CELL_2_APP_DSN"
expect_equal "cells that have accepted writes of tenant 9" 1 "$accepted_count"
is_control || restart_processes
wait_until 60 cellshift tenant create 10 --cell cell-2 >/dev/null || exit
expect_equal "sign-up after tenant create" "" "$(try_sql "$CELL_2_APP_DSN" "INSERT INTO org VALUES (10)")"
expect_equal "the same key on cell-1" "ERROR:  40001" "$(try_sql "$CELL_1_APP_DSN" "INSERT INTO org VALUES (10)")"
finish_case
