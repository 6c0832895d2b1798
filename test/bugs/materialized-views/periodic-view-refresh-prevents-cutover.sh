#!/bin/bash
# A scheduled job on the source refreshes a materialized view every second. The target has more rows, so a refresh takes 5 s there.
# Expected: the tenant's cutover succeeds within 45 s. CONTROL=1 has no job.
. "$(dirname "$0")/../lib.sh"
start_cluster
create_fixture
run_on_cells "CREATE MATERIALIZED VIEW proj_count AS SELECT org, count(*) FROM proj WHERE (SELECT pg_sleep(count(*) / 20.0)::text FROM proj) = '' GROUP BY org; CREATE UNIQUE INDEX ON proj_count(org)"
run_on_target "INSERT INTO org VALUES (3); INSERT INTO proj(id, org) SELECT n, 3 FROM generate_series(101, 200) n" || exit
register_cells
start_ready_move
if [ "${CONTROL:-0}" != 1 ]; then
  (until [ -e "$work_directory/stop" ]; do run_on_source "REFRESH MATERIALIZED VIEW CONCURRENTLY proj_count" 2>/dev/null; sleep 1; done) &
fi
cellshift move cutover 1 --timeout 45s >/dev/null 2>&1
expect_equal "phase" moved "$(get_move_field phase)"
finish_case
