#!/usr/bin/env bash
# Tenant 1 has moved. A migration retypes a parent column without a foreign key from bigint to text, and backfills the table in the same transaction.
# docs/tenancy.md allows both types, and docs/internals/fence.md says that the trigger of a retyped column is regenerated in the migration's transaction.
# Expected: the migration succeeds.
# CONTROL=1 retypes the column to integer.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/global_fixture.bash"
column_type=text
[ "${CONTROL:-0}" = 1 ] && column_type=integer
start_cluster
create_fixture
run_on_cells "ALTER TABLE note DROP CONSTRAINT note_proj_fkey, ADD kind text"
run_on_source "INSERT INTO note VALUES (1, 1), (2, 3)" || exit
register_cells
cellshift move start 1 --to cell-2 --wait --timeout 90s >/dev/null || exit
expect_equal "errors of the migration" "" \
  "$(run_migration psql -Xq -v ON_ERROR_STOP=1 -c "ALTER TABLE note ALTER proj TYPE $column_type; UPDATE note SET kind = 'Project'" 2>&1 | grep ERROR)"
expect_equal "backfilled value" Project "$(run_on_router "SELECT kind FROM note WHERE id = 1")"
finish_case
