#!/usr/bin/env bash
# Recovery without a backup. Between `cell add` of cell-1 and of cell-2, a sign-up calls `tenant create` with the key of a tenant of cell-2.
# The fence of cell-1 records that cell-2 owns that key.
# Expected (docs/operations.md, "it gives a key to one cell only"): the call fails, and tenant 3 is served after the recovery.
# CONTROL=1 makes the call after both cells are added.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/operator_functions.bash"
start_cluster
create_fixture
run_on_target "INSERT INTO org VALUES (3)" || exit
register_cells
wait_until 30 has_fence_state "$CELL_1_DSN" 3 foreign || exit

erase_authority
{ apply_tenancy "$work_directory/tenancy.yaml" && cellshift cell add cell-1 --dsn "$CELL_1_DSN"; } >/dev/null || exit
[ -z "${CONTROL:-}" ] || cellshift cell add cell-2 --dsn "$CELL_2_DSN" >/dev/null || exit
cellshift tenant create 3 --cell cell-1 2>&1 && record_failure "tenant create accepts the key of an existing tenant"
cellshift cell add cell-2 --dsn "$CELL_2_DSN" 2>&1 || record_failure "cell add of cell-2 is refused"
wait_until 10 run_sql "$(get_router_dsn 3)" "SELECT id FROM org WHERE id = 3"
expect_equal "read of tenant 3" 3 "$(run_sql "$(get_router_dsn 3)" "SELECT id FROM org WHERE id = 3" 2>&1 | head -1)"
finish_case
