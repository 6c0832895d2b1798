#!/usr/bin/env bash
# The operator passes a migration to psql on standard input, from a file and from a pipe. Expected: each changes every cell's rows once.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/global_fixture.bash"
start_cluster
create_fixture
run_on_target "INSERT INTO org VALUES (3); INSERT INTO proj(id, org) VALUES (4, 3)" || exit
register_cells
echo "UPDATE proj SET n = n + 1;" >"$work_directory/migration.sql"
run_migration psql -Xq -v ON_ERROR_STOP=1 -f - <"$work_directory/migration.sql" || exit
echo "UPDATE proj SET n = n + 10;" | run_migration psql -Xq -v ON_ERROR_STOP=1 -f - || exit
expect_equal "values on cell-1" 11 "$(run_on_source "SELECT DISTINCT n FROM proj")"
expect_equal "values on cell-2" 11 "$(run_on_target "SELECT DISTINCT n FROM proj")"
finish_case
