#!/usr/bin/env bash
# A job on the source refreshes a materialized view without CONCURRENTLY, twice a second. The target has more rows, so a refresh takes 5 s there.
# Expected: the tenant's cutover succeeds within 45 s. CONTROL=1 refreshes concurrently.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
start_cluster
create_fixture
run_on_cells "CREATE MATERIALIZED VIEW proj_count AS SELECT org, count(*) FROM proj WHERE (SELECT pg_sleep(count(*) / 20.0)::text FROM proj) = '' GROUP BY org; CREATE UNIQUE INDEX ON proj_count(org)"
run_on_target "INSERT INTO org VALUES (3); INSERT INTO proj(id, org) SELECT n, 3 FROM generate_series(101, 200) n" || exit
register_cells
start_ready_move
mode=; is_control && mode=CONCURRENTLY
# The job uses one connection, so that a slow process start cannot lengthen its interval.
(until [ -e "$work_directory/stop" ]; do
  run_on_source <<<"REFRESH MATERIALIZED VIEW $mode proj_count \; SELECT 'refreshed' \watch 0.5" >>"$work_directory/job.output" 2>&1
done) &
wait_until 30 grep -qs refreshed "$work_directory/job.output" || exit
request_lasting_cutover 1 45s >/dev/null 2>&1
echo "waiting for: $(get_move_field waiting_for)$(get_move_field error)"
expect_equal "phase" moved "$(get_move_field phase)"
finish_case
