#!/usr/bin/env bash
# Tenants 1 and 2 reference one immutable manifest, which references an immutable blob. The move of tenant 2 is paused when it has
# copied the manifest but not the blob. Tenant 1 then moves to the same cell, and must find its blob there. CONTROL=1 omits the move of tenant 2.
. "$(dirname "$0")/../lib.sh"
start_cluster
create_fixture
run_on_cells "CREATE TABLE blob(digest text PRIMARY KEY, body text);
  CREATE TABLE manifest(digest text PRIMARY KEY, blob text NOT NULL REFERENCES blob);
  CREATE TABLE image(id int PRIMARY KEY, org int NOT NULL, manifest text NOT NULL REFERENCES manifest)"
run_on_source "INSERT INTO blob VALUES ('b', 'content'); INSERT INTO manifest VALUES ('m', 'b'); INSERT INTO image VALUES (1, 1, 'm'), (2, 2, 'm')" || exit
register_cells 'public.blob: {kind: shared, immutable: true}' 'public.manifest: {kind: shared, immutable: true}'

# wait_for_blob_lock GRANTED_COUNT WAITING_COUNT waits until blob on the target has that many granted SHARE locks and waiting requests.
wait_for_blob_lock() {
  local deadline=$((SECONDS + 60))
  until [ "$(run_on_target "SELECT count(*) FILTER (WHERE granted AND mode = 'ShareLock'), count(*) FILTER (WHERE NOT granted)
    FROM pg_locks WHERE relation = 'blob'::regclass")" = "$1|$2" ]; do ((SECONDS < deadline)) || exit; sleep 0.05; done
}
if [ "${CONTROL:-}" != 1 ]; then
  # This lock, which is that of CREATE INDEX, only makes the moment of the pause deterministic.
  run_on_target <<SQL &
BEGIN;
LOCK TABLE blob IN SHARE MODE;
\! until [ -e $work_directory/stop ]; do sleep 0.1; done
COMMIT;
SQL
  lock_holder_pid=$!
  wait_for_blob_lock 1 0
  cellshift move start 2 --to cell-2 --cutover manual >/dev/null || exit
  wait_for_blob_lock 1 1
  cellshift move pause 2 >/dev/null || exit
  wait_for_blob_lock 1 0
  touch "$work_directory/stop"; wait "$lock_holder_pid"
fi

start_ready_move
run_cutover
read_blob() { run_on_router "SELECT body FROM image JOIN manifest ON manifest.digest = manifest JOIN blob ON blob.digest = manifest.blob WHERE org = 1" 2>&1; }
expect_equal "the blob after the cutover" content "$(read_blob)"
[ "${CONTROL:-}" = 1 ] || cellshift move abort 2 --timeout 60s >/dev/null 2>&1 || exit
cellshift move purge 1 --timeout 60s >/dev/null 2>&1 || exit
expect_equal "the blob after the abort and the purge" content "$(read_blob)"
finish_case
