#!/usr/bin/env bash
# A row of a local table on the source has a json value with the escape \u0000, which jsonb cannot hold.
# Expected: --on-collision isolate moves the tenant. CONTROL=1 uses the escape \u0001.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
start_cluster
create_fixture
run_on_target "INSERT INTO org VALUES (3); INSERT INTO proj(id, org, path) VALUES (1, 3, 'resident')" || exit
run_on_cells "CREATE TABLE webhook_log(id int PRIMARY KEY, payload json)"
run_on_source "INSERT INTO webhook_log VALUES (1, '{\"name\": \"a\\u000${CONTROL:-0}\"}')" || exit
register_cells 'public.webhook_log: local'
cellshift move start 1 --to cell-2 --on-collision isolate --wait --timeout 60s >/dev/null
expect_equal "owner" cell-2-tenant-1 "$(get_owner_cell)"
finish_case
