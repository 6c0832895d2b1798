#!/bin/bash
# A tenant moves with --on-collision isolate. The reference table setting and the built-in rows of template have a
# foreign key to the global table users, and a materialized view reads users. Expected: the tenant reads the same rows
# after the move, or the move is refused. CONTROL=1 declares users `reference` instead of `global`.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/global_fixture.bash"
start_cluster
create_global_fixture
run_on_cells "CREATE TABLE setting(name text PRIMARY KEY, value text, updated_by bigint REFERENCES users ON DELETE SET NULL);
  CREATE TABLE template(id int PRIMARY KEY, org int, created_by bigint REFERENCES users ON DELETE SET NULL);
  INSERT INTO users VALUES (1, 'admin@example.com');
  INSERT INTO setting VALUES ('require_two_factor', 'on', 1), ('max_upload', '10', NULL);
  INSERT INTO template VALUES (1, NULL, 1), (2, NULL, NULL);
  CREATE MATERIALIZED VIEW user_directory AS SELECT id, email FROM users"
run_on_target "INSERT INTO proj(id, org, path) VALUES (1, 3, 'collision')" || exit
kind=global; [ "${CONTROL:-0}" = 1 ] && kind=reference
apply_tenancy_file "public.users: $kind" 'public.setting: reference'
{ cellshift cell add cell-1 --dsn "$CELL_1_DSN" && cellshift cell add cell-2 --dsn "$CELL_2_DSN"; } >/dev/null || exit
wait_until 20 run_on_router "SELECT" >/dev/null 2>&1 || exit

cellshift move start 1 --to cell-2 --on-collision isolate >/dev/null && cellshift move wait 1 --phase moved --timeout 90s >/dev/null
echo "phase $(get_move_field phase), database $(run_on_router "SELECT current_database()")"
expect_equal "users" 1 "$(run_on_router "SELECT count(*) FROM users")"
expect_equal "rows of the reference table" 2 "$(run_on_router "SELECT count(*) FROM setting")"
expect_equal "built-in rows" 2 "$(run_on_router "SELECT count(*) FROM template WHERE org IS NULL")"
expect_equal "rows of the materialized view" 1 "$(run_on_router "SELECT count(*) FROM user_directory")"
finish_case
