#!/usr/bin/env bash
# Tenant 1 moves with `--on-collision remap`. A migration then rebuilds the shifted table task: it fills a new table, drops task, and gives the new table that name.
# Expected: a revert restores the IDs of task. The pause lets the controllers notice the drop. CONTROL=1 drops and renames in one transaction.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
. "$(dirname "$0")/../support/global_fixture.bash"
start_cluster; create_fixture
run_on_cells "CREATE TABLE task(id bigserial PRIMARY KEY, org int NOT NULL)"
run_on_source "INSERT INTO task(org) VALUES (1), (1)" || exit
run_on_target "INSERT INTO org VALUES (3); INSERT INTO task(org) VALUES (3), (3)" || exit
register_cells "public.task: {remap: true}"
{ cellshift move start 1 --to cell-2 --on-collision remap --wait && cellshift move audit 1; } >/dev/null || exit
flags=(); is_control && flags=(-1)
run_migration psql -Xq -v ON_ERROR_STOP=1 "${flags[@]}" -c "CREATE TABLE new_task(LIKE task INCLUDING ALL)" -c "INSERT INTO new_task TABLE task" -c "ALTER SEQUENCE task_id_seq OWNED BY new_task.id" \
  -c "DROP TABLE task" -c "SELECT pg_sleep(3)" -c "ALTER TABLE new_task RENAME TO task" >/dev/null || exit
cellshift move revert 1 --timeout 90s >/dev/null || record_failure "the revert failed"
expect_equal "IDs of task" 1,2 "$(run_on_router "SELECT string_agg(id::text, ',' ORDER BY id) FROM task WHERE org = 1")"
finish_case
