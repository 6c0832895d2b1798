#!/usr/bin/env bash
# cell-1 has eight tenants of equal size, and cell-2 none. The operator runs `rebalance --apply`, which moves four, and purges their old copies.
# Expected: the cells are even, so a second `rebalance` proposes no move.
# CONTROL=1 purges nothing.
. "$(dirname "$0")/../lib.sh"
start_cluster
create_fixture
run_on_source "INSERT INTO org SELECT generate_series(3, 8);
  INSERT INTO proj(id, org, body) SELECT id, id % 8 + 1, repeat('x', 200) FROM generate_series(101, 8100) AS id" || exit
register_cells
# list_proposed_tenants [FLAG...] prints the tenants that `rebalance` proposes to move.
list_proposed_tenants() {
  cellshift rebalance --json "$@" | "$PYTHON" -c 'import json, sys; print(*(move["tenant"] for move in json.load(sys.stdin)["moves"]))'
}
moved_tenants=$(list_proposed_tenants --apply --unthrottled) && (($(wc -w <<<"$moved_tenants") == 4)) || exit
for tenant in $moved_tenants; do
  cellshift move wait "$tenant" --timeout 90s >/dev/null || exit
  [ -n "${CONTROL:-}" ] || cellshift move purge "$tenant" --timeout 90s >/dev/null || exit
done
sleep 11 # The lifetime of a cached estimate is 10 s.
cellshift tenant list
proposed_tenants=$(list_proposed_tenants) || exit
expect_equal "tenants that a second rebalance moves" "" "$proposed_tenants"
finish_case
