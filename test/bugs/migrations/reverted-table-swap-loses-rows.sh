#!/usr/bin/env bash
# While the move is ready, a migration on the source swaps the names of two tables, and those of two schemas. It is reverted before the mover checks the catalog.
# A round in between reads each new row's key from the other table. Expected: the rows exist after the cutover. CONTROL=1 does not swap the names.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
. "$(dirname "$0")/../support/failpoints.bash"
start_cluster
create_fixture
run_on_cells "CREATE TABLE doc(id bigint PRIMARY KEY, org int NOT NULL); CREATE TABLE doc_new(LIKE doc INCLUDING ALL);
  CREATE SCHEMA live; CREATE TABLE live.page(LIKE doc INCLUDING ALL); CREATE SCHEMA staging; CREATE TABLE staging.page(LIKE doc INCLUDING ALL)"
register_cells
start_ready_move
arm_failpoint mover-1 catalog/skip-periodic-check enable

swap_sql="ALTER TABLE doc RENAME TO swapped; ALTER TABLE doc_new RENAME TO doc; ALTER TABLE swapped RENAME TO doc_new;
  ALTER SCHEMA live RENAME TO swapped; ALTER SCHEMA staging RENAME TO live; ALTER SCHEMA swapped RENAME TO staging"
if is_control; then swap_sql="DO 'BEGIN END'"; fi
run_on_source "INSERT INTO doc VALUES (1, 1); INSERT INTO live.page VALUES (1, 1); UPDATE proj SET n = 77 WHERE id = 1; $swap_sql" || exit
wait_until 60 has_result "$CELL_2_DSN" "SELECT n FROM proj WHERE id = 1" 77 || exit
run_on_source "$swap_sql" || exit
run_cutover
expect_equal "rows of the renamed table" 1 "$(run_on_router "SELECT count(*) FROM doc")"
expect_equal "rows of the renamed schema" 1 "$(run_on_router "SELECT count(*) FROM live.page")"
finish_case
