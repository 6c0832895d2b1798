#!/usr/bin/env bash
# The application writes a history row, without a foreign key, after it deletes a project. Tenant 1 has moved away, and its old copy is purged.
# Expected: tenant 2, which has never moved, can still delete its projects. CONTROL=1 omits the move.
. "$(dirname "$0")/../lib.sh"
start_cluster
create_fixture
run_on_cells "CREATE TABLE history(id bigint PRIMARY KEY, proj bigint NOT NULL, event text); CREATE INDEX ON history (proj)"
run_on_source "INSERT INTO proj VALUES (4, 2, 'd')" || exit
register_cells 'public.history: {parent: {column: proj, table: public.proj}}'
delete_project() {
  run_sql "$(get_router_dsn 2)" "BEGIN" "DELETE FROM proj WHERE id = $1" "INSERT INTO history VALUES ($1, $1, 'destroy')" "COMMIT" 2>&1 | head -1
}
expect_equal "deletion by tenant 2 before the move" "" "$(delete_project 3)"
run_on_source "DELETE FROM history" || exit # An orphan would block the move, since its link is not declared as dangling.
if [ -z "${CONTROL:-}" ]; then
  start_ready_move
  run_cutover
  cellshift move purge 1 --timeout 60s >/dev/null || exit
fi
for _ in 1 2 3; do sleep 7; error=$(delete_project 4); [ "$error" ] || break; done
expect_equal "deletion by tenant 2 after the purge" "" "$error"
finish_case
