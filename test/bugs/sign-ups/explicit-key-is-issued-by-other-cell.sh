#!/usr/bin/env bash
# The sign-up cell gets an explicit tenant key from the range of the other cell's sequence, while no controller runs, and again
# after a new authority has got only the sign-up cell.
# Expected: at most one cell accepts that key.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
. "$(dirname "$0")/../support/operator_functions.bash"
start_cluster
run_on_cells "CREATE TABLE org(id bigserial PRIMARY KEY)"
printf '%s\n' 'root: {table: public.org, key: id}' 'sign_up_cells: []' >"$work_directory/tenancy.yaml"
{ apply_tenancy "$work_directory/tenancy.yaml" && cellshift cell add cell-1 --dsn "$CELL_1_DSN" && cellshift cell add cell-2 --dsn "$CELL_2_DSN"; } >/dev/null 2>&1 || exit
pause_node controller-1
key=$(run_on_target "INSERT INTO org DEFAULT VALUES RETURNING id") || exit
expect_equal "result of the second sign-up" "ERROR:  55000" "$(try_sql "$CELL_1_APP_DSN" "INSERT INTO org VALUES ($key)")"

erase_authority
{ apply_tenancy "$work_directory/tenancy.yaml" && cellshift cell add cell-1 --dsn "$CELL_1_DSN"; } >/dev/null 2>&1 || exit
expect_equal "result during the recovery" "ERROR:  55000" "$(try_sql "$CELL_1_APP_DSN" "INSERT INTO org VALUES ($key)")"
finish_case
