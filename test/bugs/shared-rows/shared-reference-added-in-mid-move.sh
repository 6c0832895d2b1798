#!/bin/bash
# During a move, `cellshift migrate` adds proj.blob_id without a foreign key, and fills it. The table blobs is `shared`.
# Expected: the cutover is refused or delayed, as preflight refuses that undeclared column; or the tenant finds its blob afterwards.
# CONTROL=1 migrates before `move start`, which must then refuse the move.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/migrations.bash"
start_cluster
create_fixture
run_on_cells "CREATE TABLE blobs(id bigint PRIMARY KEY, content text)"
run_on_source "INSERT INTO blobs VALUES (5, 'logo')" || exit
register_cells 'public.blobs: {kind: shared, unreferenced: stay}'

add_reference() {
  run_migration "ALTER TABLE proj ADD COLUMN blob_id bigint" || exit
  run_on_router "UPDATE proj SET blob_id = 5 WHERE id = 1" || exit
}
if [ "${CONTROL:-0}" = 1 ]; then
  add_reference
  cellshift move start 1 --to cell-2 --wait --timeout 30s 2>&1 | tail -2
else
  start_ready_move
  add_reference
  cellshift move cutover 1 --timeout 30s >/dev/null 2>&1
fi
echo "phase: $(get_move_field phase)"
expect_equal "blob of the project" logo "$(run_on_router "SELECT content FROM proj JOIN blobs ON blobs.id = blob_id WHERE proj.id = 1")"
finish_case
