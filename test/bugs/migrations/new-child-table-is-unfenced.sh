#!/usr/bin/env bash
# The tenancy file has a parent rule for the table comment. After the move, a migration creates that table, and a stale connection at once inserts a row of tenant 1 on the old cell.
# Expected: the insert is refused, or the owner has the row. Control: the insert follows 15 s later.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
start_cluster
create_fixture
register_cells 'public.comment: {parent: {column: proj, table: public.proj}}'
start_ready_move
run_cutover
migration="CREATE TABLE comment(id bigint PRIMARY KEY, proj bigint NOT NULL REFERENCES proj)"
run_on_target "$migration" || exit
delay_seconds=0; is_control && delay_seconds=15
try_sql "$CELL_1_APP_DSN" "$migration" "SELECT FROM pg_sleep($delay_seconds)" "INSERT INTO comment VALUES (1, 1)" || finish_case
expect_equal "acknowledged comments on the owner" 1 "$(run_on_router "SELECT count(*) FROM comment")"
finish_case
