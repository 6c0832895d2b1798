#!/usr/bin/env bash
# Tenant 1 has an old copy on cell-1 whose replication has ended, and has since updated more rows than an audit stores. A migration writes another table of that copy.
# Expected: the tenant can return. CONTROL=1 omits the migration.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
. "$(dirname "$0")/../support/failpoints.bash"
. "$(dirname "$0")/../support/migrations.bash"
start_cluster; create_fixture
run_on_source "INSERT INTO proj(id, org, body) SELECT id, 1, repeat('x', 200) FROM generate_series(101, 6000) id" || exit
register_cells
cellshift move start 1 --to cell-2 --no-reverse --unthrottled --wait --timeout 120s >/dev/null && cellshift move audit 1 --timeout 120s >/dev/null || exit
wait_until 60 has_result "$CELL_1_DSN" "SELECT state FROM cellshift.ownership WHERE tenant = '1'" sealed || exit
run_on_router "UPDATE proj SET n = 5 WHERE org = 1" || exit
arm_failpoint mover-1 audit/reduce-size-limit enable
is_control || run_migration "UPDATE org SET id = id" </dev/null || exit
cellshift move start 1 --to cell-1 --max-streams 1 --unthrottled --wait --timeout 120s >/dev/null
expect_equal "phase of the return" moved "$(get_move_field phase)"
finish_case
