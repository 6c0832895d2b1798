#!/usr/bin/env bash
# The server does not allow ALTER SYSTEM, as on a managed service, so `cell prepare` and `cell prepare --restore` only print statements.
# Expected: `cell remove` succeeds without --force, since every setting has its original value.
# CONTROL=1 allows ALTER SYSTEM.
. "$(dirname "$0")/../lib.sh"
start_cluster --pg-setting "allow_alter_system=$([ -n "${CONTROL:-}" ] && echo on || echo off)"
create_fixture
register_cells
settings_sql="SELECT md5(string_agg(setting, ',' ORDER BY name)) FROM pg_settings"
original_settings=$(run_sql "$CELL_2_DSN" "$settings_sql") || exit
cellshift cell prepare cell-2 --tenant 1 --dsn "$CELL_2_DSN"
cellshift cell prepare cell-2 --restore --dsn "$CELL_2_DSN"
[ "$original_settings" = "$(run_sql "$CELL_2_DSN" "$settings_sql")" ] || exit
expect_equal "error of cell remove" "" "$(cellshift cell remove cell-2 2>&1 >/dev/null)"
finish_case
