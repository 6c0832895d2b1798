#!/usr/bin/env bash
# Tenant 1 has only IDs that were issued from a share. An unrelated cell, which has issued IDs but has no tenants, is removed and added again, and the tenant then moves with
# `--on-collision remap`. Expected (docs/collisions.md#remap): "IDs issued from a share are unique already and keep their value".
# CONTROL=1 omits the removal.
. "$(dirname "$0")/../lib.sh"
start_cluster --cells 3; create_fixture
run_on_cells "CREATE TABLE task(id bigserial PRIMARY KEY, org int NOT NULL)"
pg_dump --schema-only --no-owner "$CELL_1_APP_DSN" | run_sql "$CELL_3_APP_DSN" >/dev/null || exit
run_on_source "INSERT INTO task(org) VALUES (2)" && run_on_target "INSERT INTO org VALUES (3); INSERT INTO task(org) VALUES (3)" || exit
register_cells "public.task: {remap: true}" 2>/dev/null
cellshift cell add cell-3 --dsn "$CELL_3_DSN" >/dev/null 2>&1 || exit
run_sql "$CELL_3_APP_DSN" "SELECT nextval('task_id_seq') FROM generate_series(1, 10)" >/dev/null || exit
task_id=$(run_on_router "INSERT INTO task(org) VALUES (1) RETURNING id") || exit
if [ -z "${CONTROL:-}" ]; then { cellshift cell remove cell-3 && cellshift cell add cell-3 --dsn "$CELL_3_DSN"; } >/dev/null 2>&1 || exit; fi
cellshift move start 1 --to cell-2 --on-collision remap --wait >/dev/null || record_failure "the move failed"
expect_equal "ID from the share" "$task_id" "$(run_on_router "SELECT id FROM task WHERE org = 1")"
finish_case
