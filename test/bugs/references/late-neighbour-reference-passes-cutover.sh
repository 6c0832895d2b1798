#!/usr/bin/env bash
# Tenant 1 has about 100 MB. While its move is ready, tenant 2 inserts a row with a foreign key to one of tenant 1's projects.
# Expected: the insert or the cutover is refused. Control: the tenant has 1 MB.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
start_cluster
create_fixture
run_on_cells "CREATE TABLE fork(id bigint PRIMARY KEY, org int NOT NULL, upstream bigint REFERENCES proj); CREATE INDEX ON fork(upstream)"
last_id=100000; is_control && last_id=1000
run_on_source "INSERT INTO proj(id, org, body) SELECT id, 1, repeat(md5(id::text), 30) FROM generate_series(100, $last_id) id" "ANALYZE proj" || exit
register_cells
start_move_or_accept_refusal --unthrottled
run_sql "$(get_router_dsn 2)" "INSERT INTO fork VALUES (1, 2, 900)" || finish_case
cellshift move cutover 1 --timeout 20s >/dev/null 2>&1 && cellshift move purge 1 --timeout 90s 2>&1 | tail -2
expect_equal "owner of tenant 1" cell-1 "$(get_owner_cell)"
finish_case
