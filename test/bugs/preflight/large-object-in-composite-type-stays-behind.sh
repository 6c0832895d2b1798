#!/usr/bin/env bash
# A column's composite type has an oid attribute that names a large object. The move must be refused, or the content must follow it.
# CONTROL=1 also gives the table a plain oid column, for which the move is refused.
. "$(dirname "$0")/../lib.sh"
start_cluster
create_fixture
run_on_cells "CREATE TYPE attachment AS (name text, content oid); CREATE TABLE document(id int PRIMARY KEY, org int NOT NULL, file attachment)"
[ "${CONTROL:-}" != 1 ] || run_on_cells "ALTER TABLE document ADD preview oid"
register_cells
run_on_router "INSERT INTO document VALUES (1, 1, ROW('a.txt', lo_from_bytea(0, 'content')))" || exit
{ cellshift move start 1 --to cell-2 && cellshift move wait 1 --phase moved --timeout 60s; } >/dev/null 2>&1 || [ "$(get_move_field phase)" = failed ] || exit
expect_equal "the large object" content "$(run_on_router "SELECT convert_from(lo_get((file).content), 'UTF8') FROM document" 2>&1)"
finish_case
