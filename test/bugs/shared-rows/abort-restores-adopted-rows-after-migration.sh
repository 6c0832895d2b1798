#!/usr/bin/env bash
# A move adopts a seeded tree. The tenant renames its root and another row, a migration changes the table's columns, and a resident takes one freed name.
# Expected: an abort restores the tree in the new columns, and preserves the row whose name is taken. CONTROL=1 omits the resident's row.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
start_cluster
create_fixture
run_on_cells "CREATE TABLE topic(id int PRIMARY KEY, obsolete text, name text UNIQUE, parent int REFERENCES topic);
  CREATE TABLE post(id int PRIMARY KEY, org int NOT NULL, topic int REFERENCES topic);
  INSERT INTO topic VALUES (9, 'x', 'root', NULL), (2, 'x', 'leaf', 9), (3, 'x', 'other', NULL)"
run_on_source "INSERT INTO post VALUES (1, 1, 2), (2, 1, 3)" && run_on_target "INSERT INTO org VALUES (3)" || exit
register_cells 'public.topic: shared'
start_ready_move
run_on_router "UPDATE topic SET name = 'renamed ' || id WHERE id <> 2; INSERT INTO topic VALUES (4, 'x', 'root', 9)" || exit
wait_until 60 has_result "$CELL_2_DSN" "SELECT count(*) FROM topic WHERE name LIKE 'renamed%' OR id = 4" 3 || exit
run_on_cells "ALTER TABLE topic DROP obsolete, ADD rank int NOT NULL DEFAULT 7; ALTER TABLE topic RENAME name TO title"
expected_rows="(2,leaf,9,7) (3,other,,7) (9,root,,7)" expected_images=
if ! is_control; then
  wait_until 30 run_sql "$(get_router_dsn 3)" "INSERT INTO topic VALUES (5, 'other')" || exit
  expected_rows="(2,leaf,9,7) (5,other,,7) (9,root,,7)" expected_images="(3,x,other,)"
fi
cellshift move abort 1 --timeout 60s >/dev/null 2>&1 || exit
expect_equal "the target's rows" "$expected_rows" "$(run_on_target "SELECT string_agg(topic::text, ' ' ORDER BY id) FROM topic")"
expect_equal "preserved rows" "$expected_images" "$(run_sql "$CELL_2_DSN" "SELECT unnest(old_rows) FROM cellshift.copy_audit_difference")"
finish_case
