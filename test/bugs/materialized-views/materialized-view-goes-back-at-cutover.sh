#!/usr/bin/env bash
# While the cutover waits for a writer, a client of tenant 1 updates a row, refreshes a materialized view concurrently, and reads the new value from it.
# Expected: after the cutover, the client reads that value from the view again. Control: the update and the refresh precede the request for the cutover.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
start_cluster
create_fixture
run_on_cells "CREATE MATERIALIZED VIEW total AS SELECT org, sum(n) FROM proj GROUP BY org; CREATE UNIQUE INDEX ON total(org)"
register_cells
start_move_or_accept_refusal
open_session writer "$(get_router_dsn 1)"
run_in_session writer "BEGIN; INSERT INTO note VALUES (1, 2)"
if ! is_control; then request_cutover; wait_until 10 is_waiting_for 'write transaction'; fi
query="SELECT sum FROM total WHERE org = 1"
expect_equal "total before the cutover" 5 "$(run_on_router "UPDATE proj SET n = 5 WHERE id = 1" "REFRESH MATERIALIZED VIEW CONCURRENTLY total" "$query")"
run_in_session writer COMMIT
run_cutover_or_accept_refusal
expect_equal "total after the cutover" 5 "$(run_on_router "$query")"
finish_case
