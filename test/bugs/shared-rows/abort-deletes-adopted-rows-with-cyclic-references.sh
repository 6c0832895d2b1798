#!/usr/bin/env bash
# Both cells have two seeded shared rows that reference each other. A move adopts them, and the tenant updates one.
# Expected: after an abort the target still has both. CONTROL=1 omits the update.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
start_cluster
create_fixture
run_on_cells "CREATE TABLE link_type(id int PRIMARY KEY, name text, inverse int REFERENCES link_type);
  CREATE TABLE link(id int PRIMARY KEY, org int NOT NULL, link_type int REFERENCES link_type);
  INSERT INTO link_type VALUES (1, 'blocks', 2), (2, 'is blocked by', 1)"
run_on_source "INSERT INTO link VALUES (1, 1, 1)" && run_on_target "INSERT INTO org VALUES (3)" || exit
register_cells 'public.link_type: shared'
start_ready_move
if ! is_control; then
  run_on_router "UPDATE link_type SET name = 'renamed' WHERE id = 1" && wait_until 60 has_result "$CELL_2_DSN" "SELECT name FROM link_type WHERE id = 1" renamed || exit
fi
cellshift move abort 1 --timeout 60s || exit
expect_equal "the target's seeded rows" 2 "$(run_on_target "SELECT count(*) FROM link_type")"
expect_equal "a resident's reference" "" "$(try_sql "$(get_router_dsn 3)" "INSERT INTO link VALUES (2, 3, 2)")"
finish_case
