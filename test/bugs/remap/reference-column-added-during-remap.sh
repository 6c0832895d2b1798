#!/bin/bash
# During a move with `--on-collision remap`, `cellshift migrate` adds tasks.label_id without a foreign key, as Rails' add_reference does.
# The table labels is shifted. The tenant gives a task its label 1.
# Expected: the cutover is refused or delayed, as preflight refuses that undeclared column; or the task has the same label afterwards.
# CONTROL=1 adds the column before `move start`, which must then refuse the move.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/migrations.bash"
start_cluster
create_fixture
run_on_cells "CREATE TABLE labels(id bigserial PRIMARY KEY, org int NOT NULL, name text); CREATE TABLE tasks(id bigint PRIMARY KEY, org int NOT NULL)"
run_on_source "INSERT INTO labels(org, name) VALUES (1, 'label of tenant 1'); INSERT INTO tasks VALUES (7, 1)" || exit
run_on_target "INSERT INTO org VALUES (3); INSERT INTO labels(org, name) VALUES (3, 'label of tenant 3')" || exit
register_cells 'public.labels: {remap: true}' 2>/dev/null

add_reference() {
  run_migration "ALTER TABLE tasks ADD COLUMN label_id bigint; CREATE INDEX ON tasks(label_id)" || exit
  run_on_router "UPDATE tasks SET label_id = (SELECT id FROM labels WHERE org = 1) WHERE id = 7" || exit
}
if [ "${CONTROL:-0}" = 1 ]; then
  add_reference
  cellshift move start 1 --to cell-2 --on-collision remap --wait --timeout 30s 2>&1 | tail -2
else
  start_ready_move --on-collision remap
  add_reference
  cellshift move cutover 1 --timeout 30s >/dev/null 2>&1
fi
echo "phase: $(get_move_field phase)"
expect_equal "label of the task" "label of tenant 1" "$(run_on_router "SELECT name FROM tasks JOIN labels ON labels.id = label_id WHERE tasks.id = 7")"
finish_case
