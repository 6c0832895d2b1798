#!/bin/bash
# The tenancy file has a `parent` rule for a table that does not exist yet, as docs/tenancy.md advises. During a move, `cellshift migrate`
# creates that table with a bigserial key, and one tenant on each cell inserts a row.
# Expected: the cells issue different IDs (docs/collisions.md), and the move finishes. CONTROL=1 gives the table a default column too.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/migrations.bash"
start_cluster
create_fixture
run_on_target "INSERT INTO org VALUES (3); INSERT INTO proj(id, org, path) VALUES (30, 3, 'z')" || exit
register_cells 'public.milestone: {parent: {column: proj, table: public.proj}}'
start_ready_move

extra_column=
[ "${CONTROL:-0}" = 1 ] && extra_column=", org int"
run_migration "CREATE TABLE milestone(id bigserial PRIMARY KEY, proj bigint NOT NULL REFERENCES proj, title text$extra_column)" || exit
source_id=$(run_on_router "INSERT INTO milestone(proj, title) VALUES (1, 'v1') RETURNING id") || exit
target_id=$(run_sql "$(get_router_dsn 3)" "INSERT INTO milestone(proj, title) VALUES (30, 'v1') RETURNING id" 2>&1) ||
  record_failure "the insert of the target's resident has failed: $target_id"
echo "ID on the source: $source_id; ID on the target: $target_id"
[ "$source_id" != "$target_id" ] || record_failure "both cells have issued the ID $source_id"
run_cutover 30s
finish_case
