#!/usr/bin/env bash
# The tenant's row names an absent immutable row by a declared reference, and the tenant moves. A worker that names no tenant then inserts
# that row on the new cell. Expected: the tenant reads it before and after a revert. CONTROL=1 writes the reference after the move too.
. "$(dirname "$0")/../lib.sh"
start_cluster
create_fixture
run_on_cells "CREATE TABLE blob(digest text PRIMARY KEY, body text); CREATE TABLE attachment(id int PRIMARY KEY, org int NOT NULL, digest text)"
register_cells $'public.blob: {kind: shared, immutable: true}\nreferences:\n  - {from: public.attachment, column: digest, to: public.blob}'
insert_attachment() { run_on_router "INSERT INTO attachment VALUES (1, 1, 'abc')" || exit; }
read_attachment() { run_on_router "SELECT body FROM attachment JOIN blob USING (digest) WHERE org = 1"; }
[ "${CONTROL:-0}" = 1 ] || insert_attachment
start_ready_move
run_cutover
[ "${CONTROL:-0}" = 1 ] && insert_attachment
run_on_target "INSERT INTO blob VALUES ('abc', 'content')" || exit
[ "$(read_attachment)" = content ] || exit
cellshift move revert 1 --timeout 60s >/dev/null 2>&1 || exit
expect_equal "referenced row after the revert" content "$(read_attachment)"
finish_case
