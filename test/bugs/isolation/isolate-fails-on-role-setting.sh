#!/usr/bin/env bash
# Isolate copies the database's role settings. A login role assumes the tables' owner with the setting role.
# CONTROL=1 sets jit instead.
. "$(dirname "$0")/../lib.sh"
start_cluster
create_fixture
setting=role=app; [ -z "${CONTROL:-}" ] || setting=jit=off
run_on_target "INSERT INTO org VALUES (3); INSERT INTO proj(id, org, path) VALUES (1, 3, 'resident')" || exit
run_as_admin_on_cells "CREATE ROLE deploy LOGIN IN ROLE app" "ALTER ROLE deploy IN DATABASE app SET $setting"
register_cells
start_ready_move --on-collision isolate
run_cutover
expect_equal "setting in the isolated database" "{$setting}" "$(run_on_router "SELECT setconfig FROM pg_db_role_setting JOIN pg_database d ON d.oid = setdatabase
  WHERE datname = 'app_tenant_1' AND setrole = 'deploy'::regrole")"
finish_case
