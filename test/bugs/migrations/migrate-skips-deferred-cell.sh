#!/usr/bin/env bash
# In a recovery without a backup, `cell add` has succeeded for the restarted cell-1, which waits for cell-3. The deployment runs a backfill meanwhile.
# Expected: `cellshift migrate` reaches cell-1, or exits 1. CONTROL=1 does not restart cell-1.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
. "$(dirname "$0")/../support/operator_functions.bash"
start_cluster --cells 3
create_fixture
pg_dump --schema-only "$CELL_2_DSN" | psql -Xq "$CELL_3_DSN" >/dev/null && run_sql "$CELL_3_APP_DSN" "INSERT INTO org VALUES (3)" || exit
register_cells
cellshift cell add cell-3 --dsn "$CELL_3_DSN" >/dev/null && wait_until 30 has_fence_state "$CELL_1_DSN" 3 foreign || exit
kill_process controller-1
is_control || stop_node cell-1 INT
erase_authority
register_cells

password=${CELL_1_APP_DSN#*app:}
if PGUSER=app PGPASSWORD=${password%%@*} cellshift migrate -- psql -Xq -c "UPDATE proj SET n = 1"; then
  expect_equal "backfilled row on cell-1 after exit status 0" 1 "$(run_on_source "SELECT n FROM proj WHERE id = 1")"
fi
finish_case
