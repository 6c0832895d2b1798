#!/usr/bin/env bash
# Tenant 1 is isolated, and the authority is then recovered without a backup. Expected: its cell is still isolated, so that no drain or rebalance fills it.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/operator_functions.bash"
start_cluster
create_fixture
run_on_target "INSERT INTO org VALUES (3); INSERT INTO proj(id, org) VALUES (1, 3)" || exit
register_cells
cellshift move start 1 --to cell-2 --on-collision isolate --wait --timeout 90s >/dev/null || exit
erase_authority
register_cells
cellshift cell add cell-2-tenant-1 --dsn "${CELL_2_DSN/\/app\?//app_tenant_1?}" >/dev/null || exit
expect_equal "isolated cells" cell-2-tenant-1 \
  "$(cellshift cell list --json | "$PYTHON" -c 'import json, sys; print(*(cell["name"] for cell in json.load(sys.stdin)["cells"] if cell["isolated"]))')"
finish_case
