#!/usr/bin/env bash
# Tenant 2 has updated one of its own rows, and leaves the transaction open. The operator moves tenant 1, with --cancel-writers-after 5s.
# Expected: the move ends within 60 s. Control: the transaction has committed.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
start_cluster
create_fixture
register_cells
open_session neighbour "$(get_router_dsn 2)"
run_in_session neighbour "BEGIN; UPDATE proj SET n = 1 WHERE id = 3"
is_control && run_in_session neighbour COMMIT
cellshift move start 1 --to cell-2 --cancel-writers-after 5s >/dev/null || exit
require_phase moved 60s
finish_case
