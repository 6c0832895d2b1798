#!/bin/bash
# Tenant 1 creates the immutable blob 5, and references it only after its move. A resident of the target has another blob 5.
# Expected: the move is refused, or the tenant reads its own blob. CONTROL=1 gives the resident's blob another ID.
. "$(dirname "$0")/../lib.sh"
start_cluster
create_fixture
resident_blob_id=5
if [ "${CONTROL:-0}" = 1 ]; then resident_blob_id=6; fi
run_on_cells "CREATE TABLE blob(id bigint PRIMARY KEY, body text); CREATE TABLE file(id bigint PRIMARY KEY, org int NOT NULL, blob_id bigint REFERENCES blob)"
run_on_target "INSERT INTO org VALUES (3); INSERT INTO blob VALUES ($resident_blob_id, 'of tenant 3'); INSERT INTO file VALUES (3, 3, $resident_blob_id)" || exit
register_cells 'public.blob: {kind: shared, immutable: true}'
run_on_router "INSERT INTO blob VALUES (5, 'of tenant 1')" || exit

start_move
cellshift move wait 1 --phase ready --timeout 40s >/dev/null 2>&1 && cellshift move cutover 1 --timeout 40s >/dev/null 2>&1
expect_equal "body of the file" "of tenant 1" "$(run_on_router "INSERT INTO file VALUES (1, 1, 5)" "SELECT body FROM file JOIN blob ON blob.id = blob_id WHERE org = 1" 2>&1)"
finish_case
