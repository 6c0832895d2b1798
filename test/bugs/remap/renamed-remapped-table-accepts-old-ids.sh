#!/bin/bash
# Tenant 1 has moved with `--on-collision remap`. `cellshift migrate` renames the shifted table, and the tenancy file follows.
# Expected: a write with an old ID is still refused instead of changing the resident's row, and `move revert` works. CONTROL=1 omits the rename.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/migrations.bash"
start_cluster
create_fixture
run_on_cells "CREATE TABLE labels(id bigserial PRIMARY KEY, org int NOT NULL, name text)"
run_on_source "INSERT INTO labels(org, name) VALUES (1, 'label of tenant 1')" || exit
run_on_target "INSERT INTO org VALUES (3); INSERT INTO labels(org, name) VALUES (3, 'label of tenant 3')" || exit
register_cells 'public.labels: {remap: true}' 'public.tags: {remap: true}' 2>/dev/null
start_ready_move --on-collision remap
run_cutover
wait_until_audit_passed

table=labels
if [ "${CONTROL:-0}" != 1 ]; then
  table=tags
  run_migration "ALTER TABLE labels RENAME TO tags; ALTER SEQUENCE labels_id_seq RENAME TO tags_id_seq" || exit
  sed -i /public.labels/d "$work_directory/tenancy.yaml"
  apply_tenancy "$work_directory/tenancy.yaml" >/dev/null 2>&1 || exit
fi
sleep 3
run_on_router "UPDATE $table SET name = 'renamed by tenant 1' WHERE id = 1" 2>&1 | head -1
expect_equal "the resident's row" "label of tenant 3" "$(run_sql "$(get_router_dsn 3)" "SELECT name FROM $table WHERE org = 3")"
cellshift move status 1 | grep -A1 reverse
cellshift move revert 1 --timeout 30s 2>&1 | tail -2
expect_equal "ID after the revert" 1 "$(run_on_router "SELECT id FROM $table WHERE org = 1")"
finish_case
