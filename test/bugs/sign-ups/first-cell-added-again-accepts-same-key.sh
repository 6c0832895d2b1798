#!/usr/bin/env bash
# The first cell is down, and the operator removes it with --force. It returns, and is added again. The tenancy file has no sign_up_cells.
# Expected: exactly one cell accepts a chosen key. CONTROL=1 restarts the cell without removing it.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
default_declarations_file=$work_directory/declarations.yaml
grep -v '^sign_up_cells' "$(dirname "$0")/../../testcluster/default_declarations.yaml" >"$default_declarations_file"
start_cluster; create_fixture; register_cells 2>/dev/null
stop_node cell-1 INT
is_control || wait_until 60 cellshift cell remove cell-1 --force || exit
restart_processes
is_control || cellshift cell add cell-1 --dsn "$CELL_1_DSN" || record_failure "cell add of the removed cell"
wait_until 30 has_result "$(get_router_dsn 1)" "UPDATE proj SET n = 1 WHERE id = 1" "" || exit
count_open_cells() { for dsn in "$CELL_1_DSN" "$CELL_2_DSN"; do run_sql "$dsn" "SELECT 1 FROM cellshift.sign_up_policy WHERE is_open"; done | wc -l; }
expect_equal "cells that accept chosen keys" 1 "$(count_open_cells)"
finish_case
