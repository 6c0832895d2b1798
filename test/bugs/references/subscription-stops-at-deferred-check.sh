#!/usr/bin/env bash
# A superuser's subscription fills the root table and a child table of the target of a move. It adds a tenant, and a row whose parent is absent.
# Expected: both arrive, and the move completes. ROW=orphan omits the tenant. Control: the row's parent is present, and no tenant is added.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
start_cluster
create_fixture
table_sql="CREATE TABLE comment(id bigint PRIMARY KEY, proj bigint NOT NULL); CREATE INDEX ON comment(proj)"
run_on_cells "$table_sql"
run_on_target "INSERT INTO org VALUES (3); INSERT INTO proj(id, org) VALUES (30, 3)" || exit
register_cells 'public.comment: {parent: {column: proj, table: public.proj}}'
publisher_dsn=${CELL_1_DSN/\/app\?//postgres?}
run_sql "$publisher_dsn" "$table_sql" "CREATE TABLE org(id int PRIMARY KEY)" "CREATE PUBLICATION feed FOR TABLE org, comment" || exit
run_sql "$CELL_2_DSN" "CREATE SUBSCRIPTION feed CONNECTION '$publisher_dsn' PUBLICATION feed WITH (copy_data = false)" 2>/dev/null || exit
start_ready_move

# expect_replicated_row TABLE VALUES ID
expect_replicated_row() {
  local count_sql="SELECT count(*) FROM $1 WHERE id = $3"
  run_sql "$publisher_dsn" "INSERT INTO $1 VALUES ($2)" || exit
  wait_until 60 has_result "$CELL_2_DSN" "$count_sql" 1
  grep -rh --include='*.log' 'deferred trigger' "$cluster_directory" | head -1
  expect_equal "replicated rows of $1" 1 "$(run_sql "$CELL_2_DSN" "$count_sql")"
  ((failure_count == 0)) || finish_case
}
parent_id=900; is_control && parent_id=30
is_control || [ "${ROW:-}" = orphan ] || expect_replicated_row org 4 4
expect_replicated_row comment "1, $parent_id" 1
run_cutover
finish_case
