#!/usr/bin/env bash
# Tenant 1 moves to cell-2 and then to cell-3, and both copy audits pass. A migration then updates its rows on every cell.
# Expected: the purge succeeds, at the latest after the `move audit` that its refusal suggests. CONTROL=1 migrates only the rows of tenant 2.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/migrations.bash"
. "$(dirname "$0")/../support/ownership.bash"
# has_audit_state CELL PATTERN succeeds if the state of the audit of CELL's copy matches the regular expression PATTERN.
has_audit_state() {
  cellshift move status 1 --json | "$PYTHON" -c 'import json, re, sys
sys.exit(not any(audit["cell"] == sys.argv[1] and re.search(sys.argv[2], audit["state"], re.I) for audit in json.load(sys.stdin)["copy_audits"]))' "$@"
}
start_cluster --cells 3
create_fixture
register_cells
add_third_cell
start_ready_move
run_cutover
wait_until 60 has_audit_state cell-1 passed || exit
cellshift move start 1 --to cell-3 --wait >/dev/null 2>&1 && wait_until 60 has_audit_state cell-2 passed || exit

tenant=1; is_control && tenant=2
run_migration "UPDATE proj SET n = 1 WHERE org = $tenant" || exit
is_control || wait_until 30 has_audit_state cell-1 'interrupted|running'
if ! cellshift move purge 1 --timeout 60s >/dev/null; then
  cellshift move audit 1
  cellshift move purge 1 --timeout 60s >/dev/null
fi
expect_equal "rows of tenant 1 on cell-1" 0 "$(run_sql "$CELL_1_DSN" "SELECT count(*) FROM proj WHERE org = 1")"
finish_case
