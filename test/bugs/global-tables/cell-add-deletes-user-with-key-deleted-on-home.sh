#!/bin/bash
# The home has deleted its user 5. A cell with tenants joins later, and has another user with the key 5, since both
# cells' IDs started at 1. Expected: `cell add` inserts that user on the home or refuses, and the tenant keeps its rows.
# CONTROL=1 gives the home's deleted user the key 6.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/global_fixture.bash"
start_cluster
create_global_fixture
run_on_target "INSERT INTO users VALUES (5, 'carol@example.com'); INSERT INTO member SELECT id, 3, 5 FROM generate_series(101, 200) id" || exit
apply_tenancy_file 'public.users: global'
cellshift cell add cell-1 --dsn "$CELL_1_DSN" >/dev/null || exit
key=5; [ "${CONTROL:-0}" = 1 ] && key=6
run_on_source "INSERT INTO users VALUES ($key, 'spam@example.com')" "DELETE FROM users WHERE id = $key" || exit

cellshift cell add cell-2 --dsn "$CELL_2_DSN"
echo "exit status of cell add: $?"
sleep 3
expect_equal "user 5 on cell-2" carol@example.com "$(run_on_target "SELECT email FROM users WHERE id = 5")"
expect_equal "rows of tenant 3" 100 "$(run_on_target "SELECT count(*) FROM member WHERE org = 3")"
finish_case
