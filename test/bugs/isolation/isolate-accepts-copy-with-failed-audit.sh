#!/usr/bin/env bash
# A move onto an old copy whose audit has failed is refused. Here that copy is in an isolated database, which `--on-collision isolate` reuses.
# CONTROL=1 names the isolated cell as the target.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
start_cluster
create_fixture
run_on_target "INSERT INTO org VALUES (3); INSERT INTO proj(id, org) VALUES (1, 3)" || exit
register_cells
{ cellshift move start 1 --to cell-2 --on-collision isolate --wait --timeout 90s && cellshift move revert 1 --timeout 60s && cellshift move audit 1 --timeout 60s; } >/dev/null || exit
run_sql "${CELL_2_DSN/\/app\?//app_tenant_1?}" "SET cellshift.mover = on; SET session_replication_role = replica; INSERT INTO proj(id, org) VALUES (77, 1)" || exit
cellshift move audit 1 --timeout 60s >/dev/null 2>&1 && exit

target=cell-2; is_control && target=cell-2-tenant-1
expect_match "refusal of the move" "^Error: .*audit" "$(cellshift move start 1 --to $target --on-collision isolate --wait --timeout 20s 2>&1 >/dev/null | head -1)"
finish_case
