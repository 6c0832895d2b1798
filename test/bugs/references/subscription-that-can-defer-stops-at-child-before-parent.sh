#!/usr/bin/env bash
# Tenant 1 has left a cell. A subscription applies a transaction of tenant 2 there, which inserts a child and then its parent.
# Expected: both arrive. Control: the parent comes first.
# The subscription has run_as_owner, as every subscription of PostgreSQL 15 does in effect, so its worker can defer a trigger.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
start_cluster
create_fixture
table_sql="CREATE TABLE comment(id bigint PRIMARY KEY, proj bigint NOT NULL); CREATE INDEX ON comment(proj)"
run_on_cells "$table_sql"
register_cells 'public.comment: {parent: {column: proj, table: public.proj}}'
start_ready_move
run_cutover
publisher_dsn=${CELL_2_DSN/\/app\?//postgres?}
run_sql "$publisher_dsn" "$table_sql" "CREATE TABLE proj(id bigint PRIMARY KEY, org int)" "CREATE PUBLICATION feed FOR TABLE proj, comment" || exit
options="copy_data = false"; (($(run_sql "$CELL_1_DSN" "SHOW server_version_num") >= 160000)) && options+=", run_as_owner = true"
run_sql "$CELL_1_DSN" "CREATE SUBSCRIPTION feed CONNECTION '$publisher_dsn' PUBLICATION feed WITH ($options)" 2>/dev/null || exit
child_sql="INSERT INTO comment VALUES (1, 900);" parent_sql="INSERT INTO proj VALUES (900, 2);"
transaction_sql=$child_sql$parent_sql; is_control && transaction_sql=$parent_sql$child_sql
run_sql "$publisher_dsn" "$transaction_sql" || exit
wait_until 120 has_result "$CELL_1_DSN" "SELECT EXISTS (TABLE comment) OR apply_error_count > 0 FROM pg_stat_subscription_stats" t || exit
expect_equal "replicated rows" 1 "$(run_sql "$CELL_1_DSN" "SELECT count(*) FROM comment")"
finish_case
