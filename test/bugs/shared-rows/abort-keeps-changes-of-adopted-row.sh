#!/usr/bin/env bash
# A resident of the target has created two shared rows that equal the moving tenant's. During the move, the tenant updates one of its rows
# and deletes the other. After an abort, the resident's rows must be as it wrote them. CONTROL=1 omits the tenant's changes.
. "$(dirname "$0")/../lib.sh"
start_cluster
create_fixture
run_on_cells "CREATE TABLE tag(name text PRIMARY KEY, description text); CREATE TABLE tagging(org int NOT NULL, tag text REFERENCES tag, PRIMARY KEY (org, tag))"
run_on_target "INSERT INTO org VALUES (3)" || exit
register_cells 'public.tag: shared'
run_as_resident() { run_sql "$(get_router_dsn 3)" "$@"; }
run_as_resident "INSERT INTO tag VALUES ('bug', 'default'), ('task', 'default')" || exit
run_on_router "INSERT INTO tag VALUES ('bug', 'default'), ('task', 'default'); INSERT INTO tagging VALUES (1, 'bug'), (1, 'task')" || exit

# A move that refuses to adopt the rows is correct too.
if { cellshift move start 1 --to cell-2 --cutover manual && cellshift move wait 1 --phase ready --timeout 60s; } >/dev/null 2>&1; then
  if [ "${CONTROL:-}" != 1 ]; then
    run_on_router "UPDATE tag SET description = 'private to tenant 1' WHERE name = 'bug'; DELETE FROM tagging WHERE tag = 'task'; DELETE FROM tag WHERE name = 'task'" || exit
  fi
  cellshift move verify 1 --timeout 60s >/dev/null 2>&1 # A verification follows a round.
  cellshift move abort 1 --timeout 60s >/dev/null 2>&1 || exit
else
  [ "$(get_move_field phase)" = failed ] || exit
fi
expect_equal "the resident's rows" "bug=default,task=default" "$(run_as_resident "SELECT string_agg(name || '=' || description, ',' ORDER BY name) FROM tag")"
finish_case
