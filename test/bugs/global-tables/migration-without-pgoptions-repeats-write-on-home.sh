#!/usr/bin/env bash
# A migration converts credits to cents through the application's connection to the home, with a driver that ignores PGOPTIONS.
# Expected: it is refused, or changes the row once.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/global_fixture.bash"
start_cluster
create_global_fixture ", credits bigint"
run_on_source "INSERT INTO users VALUES (1, 'user@example.com', 5)" || exit
register_global_cells
wait_for_replica || exit
expected_credits=500
run_migration env -u PGOPTIONS psql -Xq "$CELL_1_APP_DSN" -c "UPDATE users SET credits = credits * 100" || expected_credits=5
expect_equal "credits on the home" "$expected_credits" "$(run_on_source "SELECT credits FROM users")"
finish_case
