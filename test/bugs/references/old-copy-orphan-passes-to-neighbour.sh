#!/usr/bin/env bash
# Tenant 1 owns a comment through the fallback of an any_of rule, because its project 50 is missing. After the cutover, tenant 2 inserts project 50 on the old cell.
# Expected: that insert is refused, or tenant 2 does not get tenant 1's comment, and the purge deletes it. Control: tenant 2 inserts another key.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
start_cluster
create_fixture
run_on_cells "CREATE TABLE comment(id bigint PRIMARY KEY, proj bigint, org int NOT NULL, body text); CREATE INDEX ON comment(proj)"
run_on_source "INSERT INTO comment VALUES (1, 50, 1, 'private')" || exit
register_cells 'public.comment: {any_of: [{parent: {column: proj, table: public.proj}}, {column: org}]}'
start_move_or_accept_refusal --no-reverse
run_cutover_or_accept_refusal
cellshift move audit 1 --timeout 60s >/dev/null 2>&1; sleep 8
project_id=50; is_control && project_id=51
try_sql "$(get_router_dsn 2)" "INSERT INTO proj(id, org) VALUES ($project_id, 2)"
cellshift move purge 1 --timeout 60s 2>&1 | tail -2
expect_equal "comments of tenant 2's projects" "" "$(run_sql "$(get_router_dsn 2)" "SELECT comment.body FROM comment JOIN proj ON proj.id = comment.proj WHERE proj.org = 2")"
finish_case
