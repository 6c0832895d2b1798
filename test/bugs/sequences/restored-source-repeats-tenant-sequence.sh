#!/usr/bin/env bash
# Tenant 1 moves with its sequence. The source is then restored from a backup that precedes the move, and a controller confirms it.
# Expected: nextval fails on the old cell. CONTROL=1 takes the backup after the move.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
. "$(dirname "$0")/../support/restored_cell.bash"
start_cluster
create_fixture
run_on_source "CREATE SEQUENCE invoice_number_1" || exit
register_cells
printf '%s\n' 'sequences:' '  public.invoice_number_{tenant}: tenant' >>"$work_directory/tenancy.yaml"
apply_tenancy "$work_directory/tenancy.yaml" >/dev/null || exit
is_control || copy_cell_files cell-1
start_ready_move
run_cutover
is_control && copy_cell_files cell-1
restore_cell_files cell-1 "$CELL_1_DSN"
wait_until 60 has_result "$CELL_1_DSN" "SELECT cellshift.is_server_recorded()" t || exit

expect_equal "nextval on the owner" 1 "$(run_on_router "SELECT nextval('invoice_number_1')")"
expect_match "nextval on the old cell" "^ERROR" "$(try_sql "$CELL_1_APP_DSN" "SELECT nextval('invoice_number_1')")"
finish_case
