#!/usr/bin/env bash
# Tenant 1 inserts a row and moves to cell-2. The authority is restored from a backup that precedes the move. Later, cell-1 is restored to a time before that insertion.
# Expected: cell-1 gets a new share, and does not issue the ID of that row again. CONTROL=1 does not lose the authority.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
. "$(dirname "$0")/../support/operator_functions.bash"
. "$(dirname "$0")/../support/restored_cell.bash"
start_cluster
create_fixture
run_on_cells "CREATE TABLE item(id bigserial PRIMARY KEY, org int NOT NULL)"
register_cells 2>/dev/null
cellshift backup "$work_directory/authority" >/dev/null || exit
copy_cell_files cell-1
insert_item() { run_sql "$(get_router_dsn "$1")" "INSERT INTO item(org) VALUES ($1) RETURNING id"; }
wait_until 30 run_on_router "UPDATE proj SET n = 1 WHERE id = 1" && first_id=$(insert_item 1) || exit
cellshift move start 1 --to cell-2 --wait --timeout 60s >/dev/null && cellshift move purge 1 --timeout 60s >/dev/null || exit
if ! is_control; then erase_authority; cellshift restore "$work_directory/authority" >/dev/null || exit; fi
restore_cell_files cell-1 "$CELL_1_DSN"
wait_until 60 has_fence_state "$CELL_1_DSN" 1 sealed && wait_until 30 run_sql "$(get_router_dsn 2)" "UPDATE proj SET n = 1 WHERE id = 3" || exit
wait_until 40 has_result "$CELL_1_DSN" "SELECT first_value > $first_id FROM cellshift.sequence_share" t
second_id=$(insert_item 2) || exit
[ "$first_id" != "$second_id" ] || record_failure "both cells have one ID: $first_id"
finish_case
