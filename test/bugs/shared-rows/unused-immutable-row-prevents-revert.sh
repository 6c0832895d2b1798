#!/bin/bash
# After its move, tenant 1 uploads a blob and deletes its file again. Tenant 2 has uploaded the same content on the old cell, under another ID.
# Expected: the revert names the row, which cannot arrive, and succeeds after its printed remedy. CONTROL=1 uploads other content.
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
try_revert() { cellshift move revert 1 --timeout 60s >/dev/null 2>"$work_directory/error"; grep -m1 '^Error' "$work_directory/error"; }
if [ "${CONTROL:-0}" != 1 ]; then
  expect_match "error of the first revert" 'such as \[\[1\]\].*copy: referenced' "$(try_revert)"
  printf '%s\n' --- 'tables: {public.blob: {copy: referenced}}' >>"$work_directory/tenancy.yaml"
  apply_tenancy "$work_directory/tenancy.yaml" >/dev/null || exit
fi
expect_equal "error of the revert" "" "$(try_revert)"
expect_equal "ownership of cell-1" t "$(run_on_source "SELECT cellshift.is_owned('1')")"
finish_case
