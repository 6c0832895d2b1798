#!/usr/bin/env bash
# While the move is ready, a migration on the source swaps the names of two tables, and is reverted before the mover's next check of the catalog.
# A round in between reads a new row's key from the other table. Expected: the row exists after the cutover.
# CONTROL=1 does not swap the names. SWAP=schema swaps the names of two schemas instead.
. "$(dirname "$0")/../lib.sh"
start_cluster
create_fixture
run_on_cells "CREATE SCHEMA live; CREATE TABLE live.doc(id bigint PRIMARY KEY, org int NOT NULL, body text); CREATE TABLE live.doc_new(LIKE live.doc INCLUDING ALL);
  CREATE SCHEMA staging; CREATE TABLE staging.doc(LIKE live.doc INCLUDING ALL)"
register_cells
start_ready_move
swap_sql="ALTER TABLE live.doc RENAME TO swapped; ALTER TABLE live.doc_new RENAME TO doc; ALTER TABLE live.swapped RENAME TO doc_new"
[ "${SWAP:-}" = schema ] && swap_sql="ALTER SCHEMA live RENAME TO swapped; ALTER SCHEMA staging RENAME TO live; ALTER SCHEMA swapped RENAME TO staging"
attempt_count=20
[ "${CONTROL:-0}" = 1 ] && swap_sql="DO 'BEGIN END'" attempt_count=3
# The periodic check can fall between the two statements, and the move then repairs the row. So this repeats until the cells differ.
for id in $(seq "$attempt_count"); do
  run_on_source "INSERT INTO live.doc VALUES ($id, 1, 'published'); $swap_sql" "DO 'BEGIN PERFORM pg_sleep(0.4); END'" "$swap_sql" || exit
  sleep 2.3
  [ "$(get_checksum "$CELL_1_APP_DSN" live.doc)" = "$(get_checksum "$CELL_2_APP_DSN" live.doc)" ] || break
done
echo "migrations: $id"
run_cutover
expect_equal "rows after the cutover" "$id" "$(run_on_router "SELECT count(*) FROM live.doc")"
finish_case
