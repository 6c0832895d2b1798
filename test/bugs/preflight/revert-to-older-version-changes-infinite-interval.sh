#!/bin/bash
# Tenant 1 has moved from PostgreSQL 15 to 17, stores the interval 'infinity', which exists from 17 on, and is reverted.
# Expected: the value is unchanged, or the revert fails and names the row. CONTROL=1 stores a finite interval.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/migrations.bash"
start_cluster --pg-bin "$PG15_BIN" --pg-bin "$PG17_BIN"
create_fixture
run_on_cells "ALTER TABLE proj ADD COLUMN retention interval"
register_cells
start_ready_move
run_cutover
wait_until_audit_passed

value=infinity
[ "${CONTROL:-0}" = 1 ] && value="30 days"
run_on_router "UPDATE proj SET retention = '$value' WHERE id = 1" || exit
cellshift move revert 1 --timeout 30s >/dev/null
sleep 3
cellshift move status 1 | grep -E 'Tenant|phase|audit'
expect_equal "retention after the revert" "$value" "$(run_on_router "SELECT retention FROM proj WHERE id = 1")"
finish_case
