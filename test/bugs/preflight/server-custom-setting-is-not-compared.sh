#!/usr/bin/env bash
# The source's server configuration has the custom setting billing.tax_percent, which a view reads. The target's lacks it.
# Expected: the move is refused, or the view gives the same result afterwards. Control: both servers have the setting.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
start_cluster
create_fixture
configure_server() { run_sql "$1" "SET billing.tax_percent = 20" "ALTER SYSTEM SET billing.tax_percent = 20" "SELECT FROM pg_reload_conf()" || exit; }
configure_server "$CELL_1_DSN"
is_control && configure_server "$CELL_2_DSN"
run_on_cells "CREATE VIEW invoice AS SELECT id, 100 + coalesce(nullif(current_setting('billing.tax_percent', true), '')::int, 0) AS total FROM proj"
register_cells
query="SELECT total FROM invoice WHERE id = 1"
expect_equal "total before the move" 120 "$(run_on_router "$query")"
start_move_or_accept_refusal
run_cutover_or_accept_refusal
expect_equal "total after the move" 120 "$(run_on_router "$query")"
finish_case
