#!/usr/bin/env bash
# Tenant 1 has moved, and its old copy exists. A migration renumbers the parent rows, and a deferrable foreign key with ON UPDATE CASCADE updates their children. No row changes its tenant.
# Expected: the migration succeeds.
# CONTROL=1 purges the old copy first.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/global_fixture.bash"
start_cluster
create_fixture
run_on_cells "ALTER TABLE note DROP CONSTRAINT note_proj_fkey, ADD FOREIGN KEY (proj) REFERENCES proj ON UPDATE CASCADE DEFERRABLE"
run_on_source "INSERT INTO note VALUES (1, 1), (2, 3)" || exit
register_cells
cellshift move start 1 --to cell-2 --wait --timeout 90s >/dev/null || exit
if [ "${CONTROL:-0}" = 1 ]; then cellshift move purge 1 >/dev/null || exit; fi
expect_equal "errors of the migration" "" "$(run_migration psql -Xq -v ON_ERROR_STOP=1 -c "UPDATE proj SET id = id + 1000" 2>&1 | grep ERROR)"
expect_equal "parent of the child row" 1001 "$(run_on_router "SELECT proj FROM note WHERE id = 1")"
finish_case
