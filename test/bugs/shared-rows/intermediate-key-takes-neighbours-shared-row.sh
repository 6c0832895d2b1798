#!/usr/bin/env bash
# Before check_owner for tenant 1, a direct transaction inserts tag 1, updates its key to 2 and 3, and gives key 2 to a row that tenant 2 created.
# Expected: tenant 2 can update its row after the cutover of tenant 1. CONTROL=1 gives that row the unused key 4.
. "$(dirname "$0")/../lib.sh"
neighbour_key=2
[ "${CONTROL:-}" = 1 ] && neighbour_key=4
start_cluster
create_fixture
run_on_cells "CREATE TABLE tag(id int PRIMARY KEY, name text); ALTER TABLE proj ADD tag int REFERENCES tag"
register_cells 'public.tag: {kind: shared, unreferenced: stay}'
run_sql "$(get_router_dsn 2)" "INSERT INTO tag VALUES (5, 'neighbour')" || exit
run_on_source BEGIN "INSERT INTO tag VALUES (1, 'moving')" "UPDATE tag SET id = 2 WHERE id = 1" "UPDATE tag SET id = 3 WHERE id = 2" \
  "UPDATE tag SET id = $neighbour_key WHERE id = 5" "SELECT cellshift.check_owner('1')" COMMIT >/dev/null || exit
start_ready_move
run_cutover
expect_equal "rows of tenant 2 on the target" 0 "$(run_on_target "SELECT count(*) FROM tag WHERE name = 'neighbour'")"
expect_equal "update by tenant 2" updated "$(run_sql "$(get_router_dsn 2)" "UPDATE tag SET name = 'updated' WHERE id = $neighbour_key RETURNING name" 2>&1)"
finish_case
