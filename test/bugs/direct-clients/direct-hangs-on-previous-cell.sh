#!/usr/bin/env bash
# A client of the package direct has cached the route of tenant 1, and has an idle connection to cell-1. The tenant moves to cell-2.
# Then the server of cell-1 is suspended. The controllers and cell-2 are up.
# Expected: RunTransaction treats cell-1 as unreachable, looks the route up, and runs on cell-2 within its context's 30 s.
# CONTROL=1 does not suspend cell-1. Requires go, and the checkout in SOURCE_DIRECTORY or the working directory.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/direct_client.bash"
build_direct_client
start_cluster
create_fixture
register_cells
start_direct_client
query="SELECT path FROM proj WHERE id = 1"
run_direct "$query"
[ "$direct_result" = a ] || exit
start_ready_move
run_cutover
postmaster_pid=$(grep -oE "[0-9]+" "$cluster_directory/cell-1.pid" | head -1)
server_pids=("$postmaster_pid" $(pgrep -P "$postmaster_pid"))
[ "${CONTROL:-}" = 1 ] || kill -STOP "${server_pids[@]}"
run_direct "$query"
kill -CONT "${server_pids[@]}" 2>/dev/null
expect_equal "transaction after the move" a "$direct_result"
finish_case
