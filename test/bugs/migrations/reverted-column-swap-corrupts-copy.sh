#!/usr/bin/env bash
# While the move is ready, a migration on the source swaps the names of two columns, and is reverted before the mover checks the catalog.
# A round in between copies a new row by the swapped names. Expected: the move verifies the table again. CONTROL=1 does not swap the names.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
. "$(dirname "$0")/../support/failpoints.bash"
start_cluster
create_fixture
run_on_cells "CREATE TABLE doc(id bigint PRIMARY KEY, org int NOT NULL, body text, body_new text)"
register_cells
start_ready_move
arm_failpoint mover-1 catalog/skip-periodic-check enable

swap_sql="ALTER TABLE doc RENAME body TO swapped; ALTER TABLE doc RENAME body_new TO body; ALTER TABLE doc RENAME swapped TO body_new"
if is_control; then swap_sql="DO 'BEGIN END'"; fi
run_on_source "INSERT INTO doc VALUES (1, 1, 'published', 'draft'); $swap_sql" || exit
wait_until 60 has_result "$CELL_2_DSN" "SELECT count(*) FROM doc" 1 || exit
run_on_source "$swap_sql" || exit
run_cutover
expect_equal "body after the cutover" published "$(run_on_router "SELECT body FROM doc")"
finish_case
