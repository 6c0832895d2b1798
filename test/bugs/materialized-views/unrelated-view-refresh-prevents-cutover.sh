#!/usr/bin/env bash
# A job on the source refreshes a view of tenants' rows concurrently, twice a second. A refresh takes 5 s on the target. Another session
# runs one long concurrent refresh of a view that reads only a `local` table. Expected: the cutover succeeds within 45 s. CONTROL=1 omits the long refresh.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
start_cluster
create_fixture
run_on_cells "CREATE MATERIALIZED VIEW proj_count AS SELECT org, count(*) FROM proj WHERE (SELECT pg_sleep(count(*) / 20.0)::text FROM proj) = '' GROUP BY org; CREATE UNIQUE INDEX ON proj_count(org);
  CREATE TABLE metric(seconds int PRIMARY KEY); CREATE MATERIALIZED VIEW metric_report AS SELECT seconds FROM metric WHERE pg_sleep(seconds)::text = ''; CREATE UNIQUE INDEX ON metric_report(seconds)"
run_on_target "INSERT INTO org VALUES (3); INSERT INTO proj(id, org) SELECT n, 3 FROM generate_series(101, 200) n" || exit
register_cells 'public.metric: local'
start_ready_move
(until [ -e "$work_directory/stop" ]; do
  run_on_source <<<"REFRESH MATERIALIZED VIEW CONCURRENTLY proj_count \; SELECT 'refreshed' \watch 0.5" >>"$work_directory/job.output" 2>&1
done) &
is_report_refreshing() { [ "$(run_on_source "SELECT count(*) FROM pg_locks WHERE relation = 'metric_report'::regclass AND mode = 'ExclusiveLock'")" = 1 ]; }
if ! is_control; then
  run_on_source "INSERT INTO metric VALUES (300)" "REFRESH MATERIALIZED VIEW CONCURRENTLY metric_report" >/dev/null 2>&1 &
  wait_until 30 is_report_refreshing || exit
fi
wait_until 30 grep -qs refreshed "$work_directory/job.output" || exit
request_lasting_cutover 1 45s >/dev/null 2>&1
echo "waiting for: $(get_move_field waiting_for)$(get_move_field error)"
expect_equal "phase" moved "$(get_move_field phase)"
finish_case
