#!/usr/bin/env bash
# Tenants 1 and 2 move to cell-2. Their projects and notes are copied, and their comments are not. One transaction then exchanges a project of each tenant.
# Expected: both moves apply the exchange during their slow copies, and then succeed. CONTROL=1 updates the projects without changing their tenants.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
start_cluster
create_fixture
run_on_cells "CREATE TABLE comment(id bigint PRIMARY KEY, note bigint NOT NULL REFERENCES note, body text); CREATE INDEX ON comment(note)"
run_on_source "INSERT INTO proj(id, org) VALUES (4, 2); INSERT INTO note SELECT id, id FROM proj;
  INSERT INTO comment SELECT id, 1 + id % 4, repeat('x', 1000) FROM generate_series(1, 20000) id; ANALYZE" 2>/dev/null || exit
register_cells 'public.comment: {parent: {column: note, table: public.note}}'
for tenant in 1 2; do cellshift move start $tenant --to cell-2 --cutover manual --max-rate 20kB >/dev/null || exit; done
are_notes_copied() { [ "$(run_sql "$CELL_2_DSN" "SELECT count(*) FROM note")" = 4 ]; }
wait_until 90 are_notes_copied || exit
assignment="org = 3 - org" expected_tenants=1,2,1,2
if is_control; then assignment="n = 1" expected_tenants=1,1,2,2; fi
run_on_source "UPDATE proj SET $assignment WHERE id IN (2, 3)" || exit
tenants_sql="SELECT string_agg(org::text, ',' ORDER BY proj.id) FROM note JOIN proj ON proj.id = note.proj"
wait_until 60 has_result "$CELL_2_DSN" "$tenants_sql" "$expected_tenants"
expect_equal "tenants of the copied notes" "$expected_tenants" "$(run_sql "$CELL_2_DSN" "$tenants_sql")"
for tenant in 1 2; do cellshift move limits $tenant --max-rate 100MB >/dev/null || exit; done
for tenant in 2 1; do cellshift move cutover $tenant --timeout 90s >/dev/null 2>&1; done
expect_equal "phases" "moved moved" "$(get_move_field phase 1) $(get_move_field phase 2)"
expect_equal "comments of each tenant" "10000 10000" \
  "$(run_on_target "SELECT count(*) FROM comment JOIN note ON note.id = note JOIN proj ON proj.id = note.proj GROUP BY org" | xargs)"
finish_case
