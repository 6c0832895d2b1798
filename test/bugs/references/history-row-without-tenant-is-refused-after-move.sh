#!/usr/bin/env bash
# Tenant 1 has moved away. Tenant 2 deletes two projects, whose history rows have no foreign key. A session without a tenant writes the first history row.
# Tenant 2 writes the second when the record of the deletion has expired, which the script simulates. Expected: both are accepted. CONTROL=1 omits the move.
. "$(dirname "$0")/../lib.sh"
start_cluster
create_fixture
run_on_cells "CREATE TABLE history(id bigint PRIMARY KEY, proj bigint NOT NULL, event text); CREATE INDEX ON history (proj)"
run_on_source "INSERT INTO proj VALUES (4, 2, 'd')" || exit
register_cells 'public.history: {parent: {column: proj, table: public.proj}}'
if [ "${CONTROL:-0}" != 1 ]; then start_ready_move; run_cutover; fi
run_sql "$(get_router_dsn 2)" "DELETE FROM proj WHERE id IN (3, 4)" || exit
expect_equal "error of the session without a tenant" "" "$(run_on_source "INSERT INTO history VALUES (3, 3, 'destroy')" 2>&1 | head -1)"
run_sql "$CELL_1_DSN" "DELETE FROM cellshift.deleted_key" || exit
expect_equal "error after the expiry" "" "$(run_sql "$(get_router_dsn 2)" "INSERT INTO history VALUES (4, 4, 'destroy')" 2>&1 | head -1)"
finish_case
