#!/usr/bin/env bash
# A migration converts credits to cents through the application's connection to the home, whichever cell it runs for.
# Expected: it is refused and changes nothing, through a router and directly. With each run's own cell it changes the row once.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
. "$(dirname "$0")/../support/global_fixture.bash"
start_cluster
create_global_fixture ", credits bigint"
run_on_source "INSERT INTO users VALUES (1, 'user@example.com', 5)" || exit
register_global_cells
wait_for_replica || exit
conversion="UPDATE users SET credits = credits * 100"
expect_match "error through a router" "is the run of cell cell-2, but has connected to cell cell-1" "$(run_migration psql -Xq "$(get_cell_router_dsn cell-1)" -c "$conversion" 2>&1)"
expect_match "error of a direct connection" "the migration of another cell" "$(run_migration psql -Xq "$CELL_1_APP_DSN" -c "$conversion" 2>&1)"
expect_equal "credits after the refusals" 5 "$(run_on_source "SELECT credits FROM users")"
run_migration sh -c 'psql -Xq "$(echo "$0" | sed "s/CELL_NAME/$CELLSHIFT_CELL/")" -c "$1"' "$(get_cell_router_dsn CELL_NAME)" "$conversion" || record_failure "the migration failed"
wait_for_replica || record_failure "the replica is not current"
expect_equal "credits on both cells" "500 500" "$(run_on_source "SELECT credits FROM users") $(run_on_target "SELECT credits FROM users")"
finish_case
