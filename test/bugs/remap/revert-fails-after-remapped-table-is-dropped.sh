#!/usr/bin/env bash
# Tenant 1 moves with `--on-collision remap`, which shifts the tables task and legacy. A migration then drops the obsolete table legacy on every cell.
# Expected: reverse replication continues, and a revert restores the IDs of task. CONTROL=1 drops a table that was not shifted.
. "$(dirname "$0")/../lib.sh"
start_cluster; create_fixture
run_on_cells "CREATE TABLE task(id bigserial PRIMARY KEY, org int NOT NULL); CREATE TABLE legacy(LIKE task INCLUDING INDEXES); CREATE TABLE unshifted(LIKE legacy INCLUDING INDEXES)"
run_on_source "INSERT INTO task(org) VALUES (1), (1); INSERT INTO legacy TABLE task" || exit
run_on_target "INSERT INTO org VALUES (3); INSERT INTO task(org) VALUES (3), (3); INSERT INTO legacy TABLE task" || exit
register_cells "public.task: {remap: true}" "public.legacy: {remap: true}"
{ cellshift move start 1 --to cell-2 --on-collision remap --wait && cellshift move audit 1; } >/dev/null || exit
password=${CELL_1_APP_DSN#*//app:} dropped_table=legacy
[ -z "${CONTROL:-}" ] || dropped_table=unshifted
PGUSER=app PGPASSWORD=${password%%@*} cellshift migrate -- psql -Xqc "DROP TABLE $dropped_table" 2>/dev/null || exit
sed -i "/public.$dropped_table:/d" "$work_directory/tenancy.yaml"
apply_tenancy "$work_directory/tenancy.yaml" >/dev/null || exit
cellshift move revert 1 --timeout 60s >/dev/null || record_failure "the revert failed"
expect_equal "IDs of task" 1,2 "$(run_on_router "SELECT string_agg(id::text, ',' ORDER BY id) FROM task WHERE org = 1")"
finish_case
