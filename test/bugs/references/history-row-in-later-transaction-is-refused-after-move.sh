#!/usr/bin/env bash
# Tenant 1 has moved away, and its old copy is purged. Tenant 2 deletes a project, and writes its history row, without a foreign key, in the next transaction.
# Expected: the row is accepted, as before the move. CONTROL=1 uses one transaction.
. "$(dirname "$0")/../lib.sh"
start_cluster
create_fixture
run_on_cells "CREATE TABLE history(id bigint PRIMARY KEY, proj bigint NOT NULL, event text); CREATE INDEX ON history (proj)"
run_on_source "INSERT INTO proj VALUES (4, 2, 'd')" || exit
register_cells 'public.history: {parent: {column: proj, table: public.proj}}'
separator="COMMIT; BEGIN"; [ "${CONTROL:-0}" = 1 ] && separator=
delete_project() {
  run_sql "$(get_router_dsn 2)" <<<"BEGIN; DELETE FROM proj WHERE id = $1; $separator; INSERT INTO history VALUES ($1, $1, 'destroy'); COMMIT" 2>&1 | head -1
}
expect_equal "history row before the move" "" "$(delete_project 3)"
run_on_source "DELETE FROM history" || exit # An orphan would block the move, since its link is not declared as dangling.
start_ready_move
run_cutover
cellshift move purge 1 --timeout 90s >/dev/null || exit
expect_equal "history row after the purge" "" "$(delete_project 4)"
finish_case
