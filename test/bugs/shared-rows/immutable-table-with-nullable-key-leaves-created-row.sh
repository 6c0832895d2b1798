#!/usr/bin/env bash
# An immutable table has a UNIQUE digest without NOT NULL. The tenant creates a row, and the target has a row with another digest and the same size.
# The created row must reach the target. CONTROL=1 makes the digest NOT NULL.
. "$(dirname "$0")/../lib.sh"
start_cluster
create_fixture
constraint=UNIQUE
[ "${CONTROL:-}" != 1 ] || constraint="UNIQUE NOT NULL"
run_on_cells "CREATE TABLE blob(digest text $constraint, size int NOT NULL); CREATE TABLE file(id int PRIMARY KEY, org int NOT NULL, digest text REFERENCES blob(digest))"
run_on_target "INSERT INTO blob VALUES ('resident', 10)" || exit
register_cells 'public.blob: {kind: shared, immutable: true}'
run_on_router "INSERT INTO blob VALUES ('created', 10)" || exit

# A refusal of the table is correct too.
{ cellshift move start 1 --to cell-2 && cellshift move wait 1 --phase moved --timeout 60s; } >/dev/null 2>&1 || [ "$(get_move_field phase)" = failed ] || exit
expect_equal "the created row" 10 "$(run_on_router "SELECT size FROM blob WHERE digest = 'created'")"
finish_case
