#!/usr/bin/env bash
# A client of tenant 2 assigns its transaction's settings from one JSON value, and cellshift.tenant = 1 is among them. Tenant 1 has moved and has been purged.
# Expected: a query by current_setting('cellshift.tenant') finds the rows of tenant 1, or a statement fails.
# CONTROL=1 passes the name and the value as constants.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
start_cluster
create_fixture
register_cells
{ cellshift move start 1 --to cell-2 --wait --timeout 60s && cellshift move purge 1; } >/dev/null || exit
assignment="SELECT set_config(key, value, true) FROM json_each_text('{\"cellshift.tenant\": \"1\"}')"
is_control && assignment="SELECT set_config('cellshift.tenant', '1', true)"
result=$(try_sql "$(get_router_dsn 2)" BEGIN "$assignment" \
  "SELECT current_setting('cellshift.tenant'), count(*) FROM proj WHERE org = current_setting('cellshift.tenant')::int" COMMIT | tail -1)
[[ $result == ERROR* ]] || expect_equal "tenant and row count" "1|2" "$result"
finish_case
