#!/usr/bin/env bash
# With --auto-purge and the default reverse duration of 24 h, tenant 1 moves with --no-reverse. The operator then runs `move audit`.
# Expected (docs/operations.md): the old copy is purged only when the reverse duration has elapsed.
# CONTROL=1 does not run `move audit`.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/operator_functions.bash"
start_cluster
create_fixture
register_cells
cellshift settings set --auto-purge >/dev/null && cellshift move start 1 --to cell-2 --no-reverse --wait --timeout 60s >/dev/null || exit
wait_until 60 has_fence_state "$CELL_2_DSN" 1 active || exit
sleep 3
[ -n "${CONTROL:-}" ] || cellshift move audit 1 --timeout 60s >/dev/null || exit
sleep 10
expect_equal "rows of the old copy" 2 "$(run_sql "$CELL_1_DSN" "SELECT count(*) FROM proj WHERE org = 1")"
expect_equal "phase" moved "$(get_move_field phase)"
finish_case
