#!/usr/bin/env bash
# Tenant 1 has about 100 MB, and the table line has 400,000 rows of tenant 2 with free space in its middle pages. While the move is ready,
# tenant 1 inserts a line of its project, with a foreign key and a NULL tenant column. Expected: the insert or the cutover is refused, or the row moves. Control: the tenant has 1 MB.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
start_cluster
create_fixture
run_on_cells "CREATE TABLE line(id bigint PRIMARY KEY, org int, proj bigint NOT NULL REFERENCES proj, body text); CREATE INDEX ON line(proj)"
run_on_source "INSERT INTO line SELECT id, 2, 3, repeat('x', 60) FROM generate_series(1, 400000) id" "DELETE FROM line WHERE id BETWEEN 150000 AND 151000" "VACUUM (INDEX_CLEANUP ON) line" || exit
last_id=100000; is_control && last_id=1000
run_on_source "INSERT INTO proj(id, org, body) SELECT id, 1, repeat(md5(id::text), 30) FROM generate_series(100, $last_id) id" "ANALYZE proj, line" || exit
register_cells
start_move_or_accept_refusal --unthrottled
run_on_router "INSERT INTO line SELECT id, 1, 900, repeat('x', 60) FROM generate_series(400001, 400200) id" "INSERT INTO line VALUES (500000, NULL, 900, repeat('x', 60))" || finish_case
request_lasting_cutover 1 20s >/dev/null 2>&1
echo "phase $(get_move_field phase): $(get_move_field waiting_for)"
expect_equal "acknowledged lines of project 900" 201 "$(run_on_router "SELECT count(*) FROM line WHERE proj = 900")"
finish_case
