#!/usr/bin/env bash
# The tenant's row names an immutable row by a declared reference, and a worker that names no tenant inserts that row
# afterwards, during the move. The tenant reads it, and must still read it after the cutover. CONTROL=1 inserts it first.
. "$(dirname "$0")/../lib.sh"
start_cluster
create_fixture
run_on_cells "CREATE TABLE blob(digest text PRIMARY KEY, body text); CREATE TABLE attachment(id int PRIMARY KEY, org int NOT NULL, digest text)"
register_cells $'public.blob: {kind: shared, immutable: true}\nreferences:\n  - {from: public.attachment, column: digest, to: public.blob}'
insert_blob() { run_on_source "INSERT INTO blob VALUES ('abc', 'content') ON CONFLICT DO NOTHING" || exit; }
read_attachment() { run_on_router "SELECT body FROM attachment JOIN blob USING (digest) WHERE org = 1"; }
[ "${CONTROL:-}" = 1 ] && insert_blob
run_on_router "INSERT INTO attachment VALUES (1, 1, 'abc')" || exit
start_ready_move
insert_blob
[ "$(read_attachment)" = content ] || exit
run_cutover
expect_equal "referenced row after the cutover" content "$(read_attachment)"
finish_case
