#!/usr/bin/env bash
# Tenant 1 has moved to cell-2. The authority is lost, and a migration starts before the last `cell add` of the recovery.
# Expected: it is refused until that cell is added, and then migrates the owner of tenant 1 once.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/operator_functions.bash"
. "$(dirname "$0")/../support/migrations.bash"
start_cluster
create_fixture
register_cells
cellshift move start 1 --to cell-2 --wait --timeout 90s >/dev/null || exit
erase_authority
get_migration_result() { run_migration "UPDATE proj SET n = n + 100" </dev/null >&2 && echo succeeded || echo refused; }
apply_tenancy "$work_directory/tenancy.yaml" >/dev/null || exit
expect_equal "migration without cells" refused "$(get_migration_result)"
cellshift cell add cell-1 --dsn "$CELL_1_DSN" >/dev/null || exit
expect_equal "migration without cell-2" refused "$(get_migration_result)"
cellshift cell add cell-2 --dsn "$CELL_2_DSN" --finish-recovery >/dev/null || exit
expect_equal "migration after the recovery" succeeded "$(get_migration_result)"
expect_equal "migrated values of both owners" "100 100" "$(run_sql "$CELL_2_DSN" "SELECT n FROM proj WHERE id = 1") $(run_sql "$CELL_1_DSN" "SELECT n FROM proj WHERE id = 3")"
finish_case
