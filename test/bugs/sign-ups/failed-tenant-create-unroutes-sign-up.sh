#!/usr/bin/env bash
# A customer signs up on cell-1. Before the controller has registered the key, `tenant create` claims it for cell-2, and fails.
# Expected: the failed command changes nothing, or `tenant delete` undoes it. The only customer with that key is served.
# CONTROL=1 waits until the key is registered.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/operator_functions.bash"
start_cluster
create_fixture
register_cells
for tenant in 10 11 12; do
  run_on_source "INSERT INTO org VALUES ($tenant); INSERT INTO proj(id, org) VALUES ($tenant, $tenant)" || exit
  [ -z "${CONTROL:-}" ] || sleep 3
  cellshift tenant create "$tenant" --cell cell-2 && exit
  sleep 0.7
done
sleep 8
for tenant in 10 11 12; do
  if [ "$(get_route_cell "$tenant")" != cell-1 ]; then cellshift tenant delete "$tenant" >/dev/null 2>&1; sleep 3; fi
  expect_equal "route of tenant $tenant" cell-1 "$(get_route_cell "$tenant")"
  expect_equal "direct write of tenant $tenant" "$tenant" "$(run_on_source "UPDATE proj SET n = 1 WHERE org = $tenant RETURNING id" 2>&1 | head -1)"
done
finish_case
