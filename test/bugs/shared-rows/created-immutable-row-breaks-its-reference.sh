#!/usr/bin/env bash
# The tenant creates an immutable row, whose foreign key names a reference row that has other content on the target, and uses it
# after the move. The cutover must wait, or the row must keep its meaning. CONTROL=1 uses the row before the move.
. "$(dirname "$0")/../lib.sh"
start_cluster
create_fixture
run_on_cells "CREATE TABLE media_type(id int PRIMARY KEY, name text); CREATE TABLE blob(digest text PRIMARY KEY, media_type int REFERENCES media_type);
  CREATE TABLE attachment(id int PRIMARY KEY, org int NOT NULL, digest text REFERENCES blob)"
run_on_source "INSERT INTO media_type VALUES (1, 'png'), (2, 'pdf')" && run_on_target "INSERT INTO media_type VALUES (1, 'pdf'), (2, 'png')" || exit
register_cells 'public.blob: {kind: shared, immutable: true}' 'public.media_type: reference'
insert_attachment() { run_on_router "INSERT INTO attachment VALUES (1, 1, 'abc') ON CONFLICT DO NOTHING" || exit; }
run_on_router "INSERT INTO blob VALUES ('abc', 1)" || exit
[ "${CONTROL:-}" = 1 ] && insert_attachment
start_move
cellshift move cutover 1 --timeout 40s >/dev/null 2>&1
insert_attachment
expect_equal "media type of the row" png "$(run_on_router "SELECT name FROM attachment JOIN blob USING (digest) JOIN media_type ON media_type.id = blob.media_type")"
finish_case
