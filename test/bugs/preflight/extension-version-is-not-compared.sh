#!/usr/bin/env bash
# The source has hstore 1.8 and the target 1.7, which lacks subscripts.
# Expected: the move is refused, or the tenant's query still works afterwards. Control: both have 1.8.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
start_cluster
create_fixture
target_version=1.7; is_control && target_version=1.8
run_sql "$CELL_1_DSN" "CREATE EXTENSION hstore VERSION '1.8'" && run_sql "$CELL_2_DSN" "CREATE EXTENSION hstore VERSION '$target_version'" || exit
run_on_cells "ALTER TABLE proj ADD tags hstore DEFAULT 'colour => red'"
register_cells
query="SELECT tags['colour'] FROM proj WHERE id = 1"
expect_equal "result before the move" red "$(try_sql "$(get_router_dsn 1)" "$query")"
start_move_or_accept_refusal
run_cutover_or_accept_refusal
expect_equal "result after the move" red "$(try_sql "$(get_router_dsn 1)" "$query")"
finish_case
