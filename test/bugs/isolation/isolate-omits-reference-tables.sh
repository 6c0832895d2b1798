#!/usr/bin/env bash
# The reference table plan, and the local table setting with a nullable foreign key to an owned table, are equal on both cells.
# Expected: after --on-collision isolate, the tenant still reads their rows. CONTROL=1 has no collision, so no database is created.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
start_cluster
create_fixture
is_control || run_on_target "INSERT INTO org VALUES (3); INSERT INTO proj(id, org, path) VALUES (1, 3, 'resident')" || exit
run_on_cells "CREATE TABLE plan(name text PRIMARY KEY); INSERT INTO plan VALUES ('free'), ('paid');
  CREATE TABLE setting(name text PRIMARY KEY, template bigint REFERENCES proj); INSERT INTO setting VALUES ('default', NULL)"
register_cells 'public.plan: reference' 'public.setting: local'
start_ready_move --on-collision isolate
run_cutover
expect_equal "rows of the reference table" 2 "$(run_on_router "SELECT count(*) FROM plan")"
expect_equal "rows of the local table" 1 "$(run_on_router "SELECT count(*) FROM setting")"
finish_case
