#!/usr/bin/env bash
# Expected: RESET of a startup setting can precede BEGIN ISOLATION LEVEL in one query string. CONTROL=1 connects to the cell.
. "$(dirname "$0")/../lib.sh"
start_cluster; create_fixture; register_cells
dsn=$(get_router_dsn 1)
[ "${CONTROL:-}" = 1 ] && dsn=$CELL_1_APP_DSN
expect_equal "isolation level" "repeatable read" "$(PGOPTIONS='-c work_mem=5MB' run_sql "$dsn" 'RESET work_mem; BEGIN ISOLATION LEVEL REPEATABLE READ' 'SHOW transaction_isolation' 2>&1)"
finish_case
