#!/bin/bash
# One statement names the tenant with a constant setting name and a key that is not canonical, and assigns another setting under a computed name.
# Expected: the transaction runs as that tenant. CONTROL=1 uses the canonical key.
. "$(dirname "$0")/../lib.sh"
start_cluster
create_fixture
register_cells
key=01
if [ "${CONTROL:-0}" = 1 ]; then key=1; fi
run_on_router "SELECT" >/dev/null || exit
expect_equal "projects of the tenant" 2 "$(run_sql "$ROUTER_1_DSN" BEGIN \
  "SELECT set_config('cellshift.tenant', '$key', true), set_config('app.' || 'user', 'ada', true)" \
  "SELECT set_config('app.' || 'role', 'admin', true)" "SELECT count(*) FROM proj WHERE org = 1" COMMIT 2>&1 | grep -m1 -E '^ERROR|^[0-9]+$')"
finish_case
