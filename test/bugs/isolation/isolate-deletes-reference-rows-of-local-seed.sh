#!/usr/bin/env bash
# The reference table plan is equal on both cells. It has a foreign key to a seed of the local table region, whose creation time differs between them.
# Expected: after --on-collision isolate, the tenant still reads its plans. CONTROL=1 gives the seed the same time on both cells.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
start_cluster
create_fixture
run_on_target "INSERT INTO org VALUES (3); INSERT INTO proj(id, org, path) VALUES (1, 3, 'resident')" || exit
creation_time="now()"; is_control && creation_time="'2026-01-01'"
run_on_cells "CREATE TABLE region(id int PRIMARY KEY, created_at timestamptz); INSERT INTO region VALUES (1, $creation_time);
  CREATE TABLE plan(name text PRIMARY KEY, region int REFERENCES region); INSERT INTO plan VALUES ('free', 1), ('paid', 1)"
register_cells 'public.region: local' 'public.plan: reference'
start_move_or_accept_refusal --on-collision isolate
run_cutover
expect_equal "plans after the move" 2 "$(run_on_router "SELECT count(*) FROM plan")"
finish_case
