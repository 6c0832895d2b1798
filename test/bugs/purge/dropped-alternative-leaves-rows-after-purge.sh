#!/usr/bin/env bash
# The table label is owned through the column org or a parent project. After the move, a migration fills org from the project on the owner only, and drops the parent column on both cells.
# Expected: the migration on the old cell, the new tenancy file or the purge is refused, or the purge deletes the old copy's label. Control: the purge precedes the migration.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
start_cluster
create_fixture
run_on_cells "CREATE TABLE label(id bigint PRIMARY KEY, org int, proj bigint REFERENCES proj, name text)"
run_on_source "INSERT INTO label VALUES (1, NULL, 1, 'private')" || exit
register_cells 'public.label: {any_of: [{column: org}, {parent: {column: proj, table: public.proj}}]}'
start_ready_move --no-reverse
run_cutover
cellshift move audit 1 --timeout 60s >/dev/null 2>&1; sleep 8
if is_control; then cellshift move purge 1 --timeout 60s >/dev/null 2>&1 || exit; fi
migration="UPDATE label SET org = proj.org FROM proj WHERE proj.id = label.proj AND cellshift.is_owned(proj.org::text); ALTER TABLE label DROP proj"
error=$(try_sql "$CELL_1_APP_DSN" "$migration")
if ! is_control && [ "$error" = "ERROR:  40002" ]; then
  cellshift move purge 1 --timeout 60s >/dev/null || record_failure "the purge that the refusal asks for has failed"
  expect_equal "labels on the old cell after the purge" "" "$(run_on_source "SELECT name FROM label")"
  run_on_cells "$migration"
  finish_case
fi
[ -z "$error" ] || { echo "the migration has failed: $error"; exit; }
run_on_target "$migration" || exit
sed -i 's/public.label: .*/public.label: {column: org}/' "$work_directory/tenancy.yaml"
apply_tenancy "$work_directory/tenancy.yaml" >/dev/null || finish_case
is_control || cellshift move purge 1 --timeout 60s >/dev/null || finish_case
expect_equal "labels on the old cell after the purge" "" "$(run_on_source "SELECT name FROM label")"
finish_case
