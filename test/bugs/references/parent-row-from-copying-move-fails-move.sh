#!/usr/bin/env bash
# Tenants 1 and 2 move to cell-2. Tenant 1 takes a copied project from tenant 2, whose slow copy lasts for another 50 s.
# Expected: the move of tenant 1 waits, and both cutovers succeed. CONTROL=1 ends the slow copy at once.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/ownership.bash"
start_cluster
create_fixture
run_on_cells "CREATE TABLE comment(id bigint PRIMARY KEY, note bigint NOT NULL REFERENCES note, body text); CREATE INDEX ON comment(note)"
run_on_source "INSERT INTO proj(id, org) VALUES (4, 2); INSERT INTO note VALUES (3, 3), (4, 4);
  INSERT INTO comment SELECT id, 4, repeat('x', 1000) FROM generate_series(1, 10000) id; ANALYZE" 2>/dev/null || exit
register_cells 'public.comment: {parent: {column: note, table: public.note}}'
start_ready_move
cellshift move start 2 --to cell-2 --cutover manual --max-rate 20kB >/dev/null || exit
is_project_copied() { [ "$(run_sql "$CELL_2_DSN" "SELECT count(*) FROM proj WHERE id = 3")" = 1 ]; }
wait_until 90 is_project_copied || exit
run_on_source "UPDATE proj SET org = 1 WHERE id = 3" || exit
is_control || sleep 50
cellshift move limits 2 --max-rate 100MB >/dev/null || exit
for tenant in 2 1; do
  request_lasting_cutover $tenant 90s >/dev/null 2>&1
  echo "tenant $tenant: $(get_move_field waiting_for $tenant)$(get_move_field error $tenant)"
done
expect_equal "phases" "moved moved" "$(get_move_field phase 1) $(get_move_field phase 2)"
expect_equal "tenant of the note" 1 "$(run_on_router "SELECT org FROM note JOIN proj ON proj.id = note.proj WHERE note.id = 3")"
finish_case
