#!/usr/bin/env bash
# The superuser's password on the empty cell-2 has changed, which nothing reports, because Cellshift works as the cell's role.
# Expected: `cell remove` succeeds, at the latest after `cell add` with the new DSN (docs/operations.md), and drops the role.
# CONTROL=1 keeps the password.
. "$(dirname "$0")/../lib.sh"
start_cluster
create_fixture
register_cells
if [ -z "${CONTROL:-}" ]; then
  run_sql "$CELL_2_DSN" "ALTER ROLE postgres PASSWORD 'second'" || exit
  CELL_2_DSN=postgres://postgres:second@${CELL_2_DSN#*@}
fi
if ! cellshift cell remove cell-2 2>&1; then
  cellshift cell add cell-2 --dsn "$CELL_2_DSN" 2>&1
  cellshift cell remove cell-2 2>&1 || record_failure "the cell cannot be removed"
fi
expect_equal "roles of Cellshift" 0 "$(run_sql "$CELL_2_DSN" "SELECT count(*) FROM pg_roles WHERE rolname LIKE 'cellshift%'")"
finish_case
