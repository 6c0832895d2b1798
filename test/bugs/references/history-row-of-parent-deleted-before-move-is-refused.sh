#!/usr/bin/env bash
# Tenant 2 deletes a project before the first move from its cell, and writes its history row, without a foreign key, after that move.
# Expected: the row is accepted. CONTROL=1 deletes the project after the move.
. "$(dirname "$0")/../lib.sh"
start_cluster
create_fixture
run_on_cells "CREATE TABLE history(id bigint PRIMARY KEY, proj bigint NOT NULL, event text); CREATE INDEX ON history (proj)"
run_on_source "INSERT INTO proj VALUES (4, 2, 'd')" || exit
register_cells 'public.history: {parent: {column: proj, table: public.proj}}'
delete_project() { run_sql "$(get_router_dsn 2)" "DELETE FROM proj WHERE id = 4" || exit; }
[ "${CONTROL:-0}" = 1 ] || delete_project
start_ready_move
run_cutover
delete_project
expect_equal "history row after the move" "" "$(run_sql "$(get_router_dsn 2)" "INSERT INTO history VALUES (4, 4, 'destroy')" 2>&1 | head -1)"
finish_case
