#!/usr/bin/env bash
# Tenant 1 has an upload that is not attached yet, so its owner column is NULL, when `cell add --from` provisions cell-3. The tenant then attaches it.
# Expected: the new cell has no row of the tenant, and the tenant can move there. CONTROL=1 attaches the upload before `cell add`.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
start_cluster --cells 3
create_fixture
run_on_cells "CREATE TABLE upload(id bigserial PRIMARY KEY, org int, body text)"
register_cells 2>/dev/null
run_on_router "INSERT INTO upload(body) VALUES ('draft of tenant 1')" || exit
attach_upload() { run_on_router "UPDATE upload SET org = 1" || exit; }
is_control && attach_upload
cellshift cell add cell-3 --dsn "$CELL_3_DSN" --from cell-1 >/dev/null 2>&1 || exit
attach_upload
expect_equal "uploads on the new cell" "" "$(run_sql "$CELL_3_DSN" "SELECT body FROM upload")"
cellshift move start 1 --to cell-3 --wait --timeout 60s >/dev/null 2>&1 || record_failure "move to the new cell: $(get_move_field error | head -2 | xargs -d '\n')"
finish_case
