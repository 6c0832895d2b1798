#!/usr/bin/env bash
# After the move, a backfill of the tables' owner on the old cell disables the user triggers, updates rows of tenant 1, and enables the triggers again.
# Expected: the transaction is refused, or the owner has the update. Control: the triggers stay enabled.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
start_cluster
create_fixture
register_cells
start_ready_move
run_cutover
cellshift move audit 1 --timeout 60s >/dev/null 2>&1 || exit
backfill="UPDATE proj SET n = 5 WHERE org = 1"
is_control || backfill="ALTER TABLE proj DISABLE TRIGGER USER; $backfill; ALTER TABLE proj ENABLE TRIGGER USER"
try_sql "$CELL_1_APP_DSN" "$backfill" || finish_case
expect_equal "value on the owner after the acknowledged update" 5 "$(run_on_router "SELECT n FROM proj WHERE id = 1")"
finish_case
