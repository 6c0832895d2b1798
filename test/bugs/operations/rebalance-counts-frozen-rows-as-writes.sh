#!/usr/bin/env bash
# cell-1 has run 3 * 2^30 transactions since the idle tenant 1 wrote its rows. Only tenant 2 writes.
# Expected (docs/operations.md, "Scheduling"): `tenant list` and `rebalance --by writes` attribute the cell's writes to tenant 2.
# CONTROL=1 runs 2^30 transactions.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/transaction_ids.bash"
start_cluster
create_fixture
run_on_source "INSERT INTO proj(id, org) SELECT id, 1 FROM generate_series(100, 50000) id" "INSERT INTO proj(id, org) SELECT -id, 2 FROM generate_series(1, 100) id" || exit
advance_transaction_id cell-1 "$CELL_1_DSN" $((${CONTROL:-0} ? 1 : 3))
register_cells
(until [ -e "$work_directory/stop" ]; do run_on_source "UPDATE proj SET n = n + 1 WHERE id < 0" 2>/dev/null; sleep 0.1; done) &
# get_busiest_tenant fails while no tenant has 100 writes per second.
get_busiest_tenant() {
  cellshift tenant list --sort writes --json | "$PYTHON" -c 'import json, sys
first = json.load(sys.stdin)["tenants"][0]
print(first["route"]["tenant"])
sys.exit(first["writes_per_second"] < 100)'
}
wait_until 60 get_busiest_tenant || exit
cellshift tenant list --sort writes
cellshift rebalance --by writes
expect_equal "tenant with the highest write rate" 2 "$(get_busiest_tenant)"
finish_case
