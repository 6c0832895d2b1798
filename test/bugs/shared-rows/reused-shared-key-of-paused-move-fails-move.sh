#!/usr/bin/env bash
# Tenants 1 and 2 are leaving cell-1, and the move of tenant 2 is paused. Tenant 2 deletes a shared row, and tenant 1 creates and references one with that key.
# Expected: the move of tenant 1 succeeds, and may wait for the other move. CONTROL=1 creates another key.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
start_cluster
create_fixture
run_on_cells "CREATE TABLE hostname(name text PRIMARY KEY, token text); CREATE TABLE site(id int PRIMARY KEY, org int NOT NULL, hostname text REFERENCES hostname)"
register_cells 'public.hostname: shared'
run_sql "$(get_router_dsn 2)" "INSERT INTO hostname VALUES ('a.example', 'of tenant 2'); INSERT INTO site VALUES (2, 2, 'a.example')" || exit
cellshift move start 2 --to cell-2 --cutover manual >/dev/null || exit
start_ready_move
cellshift move wait 2 --phase ready --timeout 60s >/dev/null || exit
run_sql "$(get_router_dsn 2)" "DELETE FROM site WHERE id = 2; DELETE FROM hostname WHERE name = 'a.example'" || exit
wait_until 60 has_result "$CELL_2_APP_DSN" "SELECT count(*) FROM hostname" 0 || exit
cellshift move pause 2 >/dev/null || exit
# This returns when each mover has reported its pause. Only the move of tenant 1 resumes afterwards.
cellshift migrate -- true >/dev/null 2>&1 || cellshift migrate --end >/dev/null || exit
name=a.example
! is_control || name=b.example
run_on_router "INSERT INTO hostname VALUES ('$name', 'of tenant 1'); INSERT INTO site VALUES (1, 1, '$name')" || exit
cellshift move cutover 1 --timeout 20s >/dev/null 2>&1
cellshift move resume 2 >/dev/null || exit
require_phase moved
expect_equal "the created row after the cutover" "of tenant 1" "$(run_on_router "SELECT token FROM hostname WHERE name = '$name'")"
finish_case
