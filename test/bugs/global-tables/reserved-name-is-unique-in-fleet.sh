#!/usr/bin/env bash
# The recipe of docs/unique-keys.md. Tenant 1 moves with the path 'a' and is purged.
# Expected: no tenant on either cell can take a path that another has reserved, a released path is free, and tenant 1 can return.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
start_cluster; create_fixture
run_on_cells "CREATE TABLE project_paths (path text PRIMARY KEY, holder bigint NOT NULL, UNIQUE (path, holder));
  INSERT INTO project_paths SELECT path, org FROM proj;
  ALTER TABLE proj ADD FOREIGN KEY (path, org) REFERENCES project_paths (path, holder) ON DELETE CASCADE"
printf '%s\n' 'root: {table: org, key: id}' 'default_columns: [org]' 'global_home: cell-1' 'unique_per_cell: ["public.proj (path)", "* (id)"]' \
  'tables: {note: {parent: {column: proj, table: proj}}, project_paths: global}' 'references: [{from: proj, column: org, to: org}]' >"$work_directory/tenancy.yaml"
{ apply_tenancy "$work_directory/tenancy.yaml" && cellshift cell add cell-1 --dsn "$CELL_1_DSN" && cellshift cell add cell-2 --dsn "$CELL_2_DSN"; } >/dev/null || exit
start_ready_move; run_cutover; cellshift move purge 1 --timeout 90s >/dev/null || exit
home_dsn=$(get_cell_router_dsn cell-1)
reserve_path() { try_sql "$home_dsn" "INSERT INTO project_paths VALUES ('$2', $1) ON CONFLICT (path, holder) DO NOTHING"; }
create_project() { try_sql "$(get_router_dsn "$1")" "INSERT INTO proj(id, org, path) VALUES ($3, $1, '$2')"; }
expect_match "reservation of the moved tenant's path" 23505 "$(reserve_path 2 a)"
expect_match "use of the moved tenant's path" 23503 "$(create_project 2 a 10)"
expect_match "use of a neighbour's path on the other cell" 23503 "$(create_project 1 c 11)"
expect_equal "reservation and use of a new path" "" "$(reserve_path 1 d; reserve_path 1 d; create_project 1 d 12)"
run_on_router "DELETE FROM proj WHERE path = 'b'" && run_sql "$home_dsn" "DELETE FROM project_paths WHERE path = 'b' AND holder = 1" || exit
expect_equal "reservation and use of a released path" "" "$(reserve_path 2 b; create_project 2 b 13)"
cellshift move start 1 --to cell-1 --wait --timeout 90s >/dev/null 2>&1
expect_equal "paths after the return" "a1 b2 c2 d1" "$(run_on_router "SELECT path || org FROM proj ORDER BY path" | xargs)"
finish_case
