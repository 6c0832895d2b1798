#!/usr/bin/env bash
# `cellshift migrate` has backfilled cell-1 and failed on cell-2, so moves are paused. The authority is then backed up, lost and restored.
# The operator starts the move of tenant 3 from cell-2 to cell-1, and repeats the migration.
# Expected (docs/coexistence.md, "Migrations"): moves stay paused until the migration has succeeded, so tenant 3 is migrated exactly once.
# CONTROL=1 keeps the authority.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/operator_functions.bash"
start_cluster
create_fixture
run_on_cells "CREATE TABLE schema_migrations(version int PRIMARY KEY)"
run_on_target "INSERT INTO org VALUES (3); INSERT INTO proj(id, org, path, n) VALUES (30, 3, 'z', 5)" || exit
register_cells 'public.schema_migrations: local'
cat >"$work_directory/migrator" <<'END'
[ "$CELLSHIFT_CELL" != "$1" ] && psql -Xq -v ON_ERROR_STOP=1 -c "WITH applied AS (INSERT INTO schema_migrations VALUES (1) ON CONFLICT DO NOTHING RETURNING 1)
  UPDATE proj SET n = n * 100 FROM applied"
END
# run_migrator FAILING_CELL
run_migrator() {
  local credentials=${CELL_1_APP_DSN%%@*}
  PGUSER=app PGPASSWORD=${credentials##*:} cellshift migrate -- bash "$work_directory/migrator" "$1" >/dev/null 2>&1
}
run_migrator cell-2 && exit
[ "$(run_on_source "TABLE schema_migrations")" = 1 ] || exit

if [ -z "${CONTROL:-}" ]; then
  cellshift backup "$work_directory/backup" >/dev/null || exit
  erase_authority
  if [ -n "${WITHOUT_BACKUP:-}" ]; then register_cells 'public.schema_migrations: local'; else cellshift restore "$work_directory/backup" || exit; fi
fi
cellshift move start 3 --to cell-1 >/dev/null || exit
cellshift move wait 3 --timeout 25s >/dev/null 2>&1
expect_equal "owner during the unfinished migration" cell-2 "$(get_route_cell 3)"
run_migrator none || exit
cellshift move wait 3 --timeout 60s >/dev/null 2>&1 || exit
expect_equal "backfilled value of tenant 3" 500 "$(run_sql "$(get_router_dsn 3)" "SELECT n FROM proj WHERE id = 30")"
finish_case
