#!/usr/bin/env bash
# A client of tenant 1 reads pg_backend_pid() and stays connected. A supervisor later cancels that process ID, while a client of tenant 2 uses the only pooled connection.
# Expected: the query of tenant 2 is not cancelled. Control: no cancellation.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
start_cluster
create_fixture
register_cells
start_extra_router --pool-size 1 --queue-timeout 5s
open_session worker "$(get_router_dsn 1)"
open_session neighbour "$(get_router_dsn 2)"
backend_pid=$(run_in_session worker "SELECT pg_backend_pid()")
send_to_session neighbour "SELECT 'done' FROM pg_sleep(4)"
sleep 1.5
is_control || run_on_source "SELECT pg_cancel_backend($backend_pid)" >/dev/null || exit
expect_match "result of tenant 2" '^(done|ERROR:  53300)$' "$(read_from_session neighbour)"
finish_case
