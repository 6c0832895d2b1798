#!/usr/bin/env bash
# The owner loses an invoice in a restore, and with it the position of the tenant sequence that has numbered it.
# Expected: `move restore` names the sequence, and writes the invoice only after the operator has confirmed that the sequence is advanced.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
. "$(dirname "$0")/../support/restored_cell.bash"
start_cluster
create_fixture
run_on_cells "CREATE TABLE invoice(id uuid PRIMARY KEY DEFAULT gen_random_uuid(), org int NOT NULL, number bigint)"
run_on_source "CREATE SEQUENCE invoice_number_1" || exit
register_cells $'\nsequences:\n  public.invoice_number_{tenant}: tenant'
cellshift move start 1 --to cell-2 --wait --timeout 90s >/dev/null && cellshift move audit 1 --timeout 90s >/dev/null || exit
insert_invoice() { wait_until 60 run_on_router "INSERT INTO invoice(org, number) VALUES (1, nextval('invoice_number_1'))" || exit; }
restore_rows() { cellshift move restore 1 --dsn "$CELL_1_DSN" --timeout 90s "$@" 2>&1; }
copy_cell_files cell-2
insert_invoice
wait_until 90 has_result "$CELL_1_DSN" "SELECT count(*) FROM invoice" 1 || exit
lose_later_commits cell-2 "$CELL_2_DSN"
wait_until 90 has_result "$CELL_1_DSN" "SELECT count(*) FROM invoice" 0 && cellshift move audit 1 --timeout 90s >/dev/null || exit

expect_match "reason" 'public\.invoice_number_1' "$(restore_rows)"
restore_rows --confirm all
expect_equal "invoices without a confirmation of the sequences" 0 "$(run_sql "$CELL_2_DSN" "SELECT count(*) FROM invoice")"
run_on_target "SELECT setval('invoice_number_1', 1000)" >/dev/null || exit
restore_rows --confirm all,sequences
insert_invoice
expect_equal "invoices and distinct numbers" "2|2" "$(run_on_router "SELECT count(*), count(DISTINCT number) FROM invoice")"
finish_case
