#!/usr/bin/env bash
# A resident of the target has a declared reference to the missing project 50. Tenant 1, of about 100 MB, inserts project 50 while its move is ready.
# Expected: the insert or the cutover is refused, or the resident's join still finds no row. Control: the insert precedes the move.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
start_cluster
create_fixture
run_on_cells "CREATE TABLE bookmark(id bigint PRIMARY KEY, org int NOT NULL, target bigint); CREATE INDEX ON bookmark(target)"
run_on_target "INSERT INTO org VALUES (3); INSERT INTO bookmark VALUES (1, 3, 50)" || exit
run_on_source "INSERT INTO proj(id, org, body) SELECT id, 1, repeat(md5(id::text), 30) FROM generate_series(100, 100000) id" "ANALYZE proj" || exit
register_cells $'\nreferences: [{from: public.bookmark, column: target, to: public.proj}]'
insert_project() { run_on_router "INSERT INTO proj(id, org, path) VALUES (50, 1, 'private')" || finish_case; }
is_control && insert_project
start_move --unthrottled
cellshift move wait 1 --phase ready --timeout 60s >/dev/null 2>&1 || is_control || exit
is_control || insert_project
request_lasting_cutover 1 20s >/dev/null 2>&1 || { echo "no cutover: $(get_move_field waiting_for)$(get_move_field error)"; finish_case; }
expect_equal "project of the resident's bookmark" "" "$(run_sql "$(get_router_dsn 3)" "SELECT path FROM bookmark JOIN proj ON proj.id = target WHERE bookmark.org = 3")"
finish_case
