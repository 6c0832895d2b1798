#!/bin/bash
# A migration has created a materialized view WITH NO DATA. After the cutover's gates have passed, an open writer delays the attempt,
# and a routed client runs the view's first refresh. Expected: the view is readable after the cutover. CONTROL=1 refreshes it before the gates.
. "$(dirname "$0")/../lib.sh"
start_cluster
create_fixture
run_on_cells "CREATE MATERIALIZED VIEW proj_count AS SELECT org, count(*) FROM proj GROUP BY org WITH NO DATA"
register_cells
start_ready_move
if [ "${CONTROL:-0}" = 1 ]; then run_on_router "REFRESH MATERIALIZED VIEW proj_count" || exit; fi
run_on_router "BEGIN" "UPDATE proj SET n = n + 1 WHERE id = 2" "SELECT pg_sleep(3)" "REFRESH MATERIALIZED VIEW proj_count" "COMMIT" >/dev/null &
sleep 0.3
run_cutover
expect_equal "count in the view after the cutover" 2 "$(run_on_router "SELECT count FROM proj_count WHERE org = 1" 2>&1)"
finish_case
