#!/bin/bash
# After its move, tenant 1 uploads a blob whose content tenant 2 has on the old cell under another ID. It references the blob again after a revert.
# Expected: the reference is accepted, also if the revert is refused for that row. CONTROL=1 uploads other content.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
start_cluster
create_fixture
run_on_cells "CREATE TABLE blob(id bigint PRIMARY KEY, digest text UNIQUE); CREATE TABLE file(id bigint PRIMARY KEY, org int NOT NULL, blob_id bigint REFERENCES blob)"
register_cells 'public.blob: {kind: shared, immutable: true}'
start_ready_move
run_cutover
run_sql "$(get_router_dsn 2)" "INSERT INTO blob VALUES (2, 'abc'); INSERT INTO file VALUES (2, 2, 2)" || exit

digest=abc
if [ "${CONTROL:-0}" = 1 ]; then digest=def; fi
run_on_router "INSERT INTO blob VALUES (1, '$digest'); INSERT INTO file VALUES (1, 1, 1); DELETE FROM file WHERE id = 1" || exit
cellshift move revert 1 --timeout 60s >/dev/null 2>"$work_directory/error" || expect_match "error of the revert" 'the target has the unique values' "$(grep -m1 '^Error' "$work_directory/error")"
expect_equal "error of the reference" "" "$(run_on_router "INSERT INTO file VALUES (1, 1, 1)" 2>&1 | head -1)"
finish_case
