#!/usr/bin/env bash
# cell-1 is down, and is removed with --force. cell-3 is added, and another customer signs up there with the key of tenant 1.
# cell-1 then returns, and is added again.
# Expected: the sign-up is refused, as `tenant create` and cell-2 refuse it, or the key is reported as a duplicate.
# CONTROL=1 adds cell-3 before the removal.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/ownership.bash"
start_cluster --cells 3
create_fixture
register_cells
if is_control; then add_third_cell; fi
stop_process cell-1 INT
cellshift cell remove cell-1 --force >/dev/null || exit
is_control || add_third_cell
run_sql "$CELL_3_APP_DSN" "INSERT INTO org VALUES (1); INSERT INTO proj(id, org, path) VALUES (90, 1, 'other-customer')" 2>/dev/null
sleep 3
restart_processes
echo "cell add: $(cellshift cell add cell-1 --dsn "$CELL_1_DSN" 2>&1 | tail -1 | cut -c1-160)"
cellshift cell list | grep -q '^cell-1 ' || finish_case
sleep 7
expect_equal "rows of the other customer under key 1" 0 "$(run_on_router "SELECT path FROM proj WHERE org = 1" 2>/dev/null | grep -c other-customer)"
echo "move purge: $(cellshift move purge 1 --timeout 60s 2>&1 | tail -1 | cut -c1-260)"
expect_equal "rows of the first customer on cell-1" 2 "$(run_on_source "SELECT count(*) FROM proj WHERE path IN ('a', 'b')")"
finish_case
