#!/usr/bin/env bash
# Tenants 1 and 3 move to cell-2, and write nothing. Tenants 2 and 4 stay on cell-1, where each inserts a few rows.
# Expected: `rebalance --by writes` does not move an idle tenant onto the only cell that has writes.
# CONTROL=1 waits until the copy has left the window of one minute.
. "$(dirname "$0")/../lib.sh"
start_cluster
create_fixture
run_on_source "INSERT INTO org VALUES (3), (4); INSERT INTO proj(id, org) SELECT id, id % 2 * 2 + 1 FROM generate_series(101, 40100) AS id" \
  "SELECT pg_stat_force_next_flush()" >/dev/null || exit
register_cells
sleep 3
# The estimate selects recent rows by transaction ID. These IDs separate the copy from the start of its window.
run_on_target "DO \$\$ BEGIN FOR counter IN 1..2000 LOOP PERFORM pg_current_xact_id(); COMMIT; END LOOP; END \$\$" || exit
cellshift move start 1 --to cell-2 --unthrottled >/dev/null && cellshift move start 3 --to cell-2 --unthrottled --wait --timeout 90s >/dev/null || exit
require_phase moved
[ -z "${CONTROL:-}" ] || sleep 75
run_on_source "INSERT INTO proj(id, org) SELECT id, id % 2 * 2 + 2 FROM generate_series(50001, 50200) AS id" || exit
sleep 13 # An idle backend reports its statistics after 10 s.
cellshift tenant list --sort writes
proposed_tenants=$(cellshift rebalance --by writes --json |
  "$PYTHON" -c 'import json, sys; print(*(move["tenant"] for move in json.load(sys.stdin)["moves"] if move["target"] == "cell-1"))') || exit
expect_equal "idle tenants that rebalance moves to cell-1" "" "$proposed_tenants"
finish_case
