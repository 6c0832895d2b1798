#!/usr/bin/env bash
# A client names its tenant with set_config and a constant in parentheses, as JDBC sends a parameter with preferQueryMode=simple, or with CAST.
# Expected: the transaction runs as that tenant.
# CONTROL=1 uses the plain constant and the cast operator.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
count_rows_as() { try_sql "$ROUTER_1_DSN" BEGIN "SELECT set_config('cellshift.tenant', $1, true)" "SELECT count(*) FROM proj WHERE org = 1" COMMIT | tail -1; }
operands=("('1')" "CAST(1 AS varchar)")
is_control && operands=("'1'" "1::varchar")
start_cluster
create_fixture
register_cells
expect_equal "constant in parentheses" 2 "$(count_rows_as "${operands[0]}")"
expect_equal "constant with CAST" 2 "$(count_rows_as "${operands[1]}")"
finish_case
