#!/usr/bin/env bash
# Tenant 1 has moved. A migration creates its sequence, which the old cell refuses, the tenant drops it, and the move is reverted.
# Expected: the sequence is absent. CONTROL=1 creates it before the move.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
start_cluster
create_fixture
register_cells $'\nsequences:' 'public.invoice_{tenant}: tenant'
if is_control; then run_on_cells "CREATE SEQUENCE invoice_1"; fi
start_ready_move
run_cutover
if ! is_control; then
  expect_equal "migration on cell-1" "ERROR:  40001" "$(try_sql "$CELL_1_APP_DSN" "CREATE SEQUENCE invoice_1")"
  run_on_target "CREATE SEQUENCE invoice_1" || exit
fi
run_on_router "DROP SEQUENCE invoice_1" || exit
cellshift move revert 1 --timeout 60s >/dev/null || exit
expect_equal "the dropped sequence" "" "$(run_on_router "SELECT to_regclass('invoice_1')")"
expect_equal "the first number of the new sequence" 1 "$(run_on_router "CREATE SEQUENCE IF NOT EXISTS invoice_1" "SELECT nextval('invoice_1')" 2>&1 | tail -1)"
finish_case
