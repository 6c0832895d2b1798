#!/usr/bin/env bash
# cell-1 has run 3 * 2^30 transactions since it wrote row 2. After its verification, the copy gets a stale value through a write that bypasses the fence.
# The audit fails, and nothing writes the row after the flip. Expected (docs/recovery.md, "Restore preserved rows"): `move restore` restores it.
# CONTROL=1 runs 2^30 transactions.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/transaction_ids.bash"
start_cluster
create_fixture
run_on_source "UPDATE proj SET n = 100 WHERE id = 2" || exit
advance_transaction_id cell-1 "$CELL_1_DSN" $((${CONTROL:-0} ? 1 : 3))
register_cells
start_ready_move
run_sql "$CELL_2_DSN" "SET cellshift.mover = on" "SET session_replication_role = replica" "UPDATE proj SET n = 0 WHERE id = 2" || exit
run_cutover
cellshift move audit 1 --timeout 60s >/dev/null 2>&1 && exit
cellshift move restore 1 --dsn "$CELL_1_DSN" --timeout 60s || cellshift move restore 1 --dsn "$CELL_1_DSN" --confirm all --timeout 60s
expect_equal "n of row 2 on the owner" 100 "$(run_on_router "SELECT n FROM proj WHERE id = 2")"
finish_case
