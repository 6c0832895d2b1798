#!/usr/bin/env bash
# Tenant 2 has a declared reference to the missing project 50. After the move, tenant 1 inserts project 50 on the target, and the move is reverted.
# Expected: the insert or the revert is refused, or the join of tenant 2 still finds no row. Control: tenant 1 inserts another key.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
start_cluster
create_fixture
run_on_cells "CREATE TABLE bookmark(id bigint PRIMARY KEY, org int NOT NULL, target bigint); CREATE INDEX ON bookmark(target)"
run_on_source "INSERT INTO bookmark VALUES (1, 2, 50)" || exit
register_cells $'\nreferences: [{from: public.bookmark, column: target, to: public.proj}]'
start_ready_move
run_cutover
project_id=50; is_control && project_id=51
run_on_router "INSERT INTO proj(id, org, path) VALUES ($project_id, 1, 'private')" || finish_case
cellshift move revert 1 --timeout 30s >/dev/null 2>&1 || { echo "no revert: $(get_move_field waiting_for)$(get_move_field error)"; is_control && exit; finish_case; }
expect_equal "project of tenant 2's bookmark" "" "$(run_sql "$(get_router_dsn 2)" "SELECT path FROM bookmark JOIN proj ON proj.id = target WHERE bookmark.org = 2")"
finish_case
