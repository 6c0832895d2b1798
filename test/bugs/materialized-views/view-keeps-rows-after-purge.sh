#!/usr/bin/env bash
# A materialized view has the projects. Tenant 1 moves, and its old copy is purged.
# Expected: the old cell's view has no row of tenant 1 after the purge. Control: the application refreshes that view too.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
start_cluster
create_fixture
run_on_cells "CREATE MATERIALIZED VIEW directory AS SELECT id, org, path FROM proj"
register_cells
start_ready_move
run_cutover
cellshift move purge 1 --timeout 60s >/dev/null 2>&1 || exit
if is_control; then run_on_source "REFRESH MATERIALIZED VIEW directory" || exit; fi
expect_equal "rows of tenant 1 in the old cell's view" 0 "$(run_on_source "SELECT count(*) FROM directory WHERE org = 1")"
finish_case
