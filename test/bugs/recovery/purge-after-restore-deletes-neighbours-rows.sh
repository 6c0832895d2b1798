#!/usr/bin/env bash
# After a backup, the operator corrects the rule of table invoice from the default column org to the column payer. Tenant 1 then moves
# under the corrected rule. The controllers lose their data, the operator restores the backup, and purges the old copy.
# Expected: the purge deletes the invoice of tenant 1, and that of tenant 2 stays on cell-1.
# CONTROL=1 takes the backup after the correction.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/operator_functions.bash"
start_cluster
create_fixture
run_on_cells "CREATE TABLE invoice(id bigint PRIMARY KEY, org int NOT NULL, payer int NOT NULL)"
run_on_source "INSERT INTO invoice VALUES (1, 1, 1), (2, 1, 2)" || exit
register_cells
cellshift backup "$work_directory/authority.backup" >/dev/null || exit
echo '  public.invoice: {column: payer}' >>"$work_directory/tenancy.yaml"
apply_tenancy "$work_directory/tenancy.yaml" >/dev/null || exit
if [ -n "${CONTROL:-}" ]; then cellshift backup "$work_directory/authority.backup" >/dev/null || exit; fi
cellshift move start 1 --to cell-2 --wait --timeout 60s >/dev/null || exit

erase_authority
cellshift restore "$work_directory/authority.backup" || exit
wait_until 30 has_fence_state "$CELL_1_DSN" 1 sealed
cellshift move purge 1 --timeout 60s 2>&1 | tail -1
expect_equal "invoices of tenant 1 on cell-1" 0 "$(run_sql "$CELL_1_DSN" "SELECT count(*) FROM invoice WHERE payer = 1")"
expect_equal "invoices of tenant 2 on cell-1" 1 "$(run_sql "$CELL_1_DSN" "SELECT count(*) FROM invoice WHERE payer = 2")"
finish_case
