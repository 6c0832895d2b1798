#!/bin/bash
# A materialized view reads a table that has `hide_unowned`. After the mover has refreshed it on the target, an open writer delays the attempt.
# Meanwhile the target's own scheduled refresh runs, which sees no row of the importing tenant.
# Expected: after the cutover the view has the tenant's row, as it had on the source. CONTROL=1 has no `hide_unowned`.
. "$(dirname "$0")/../lib.sh"
start_cluster
create_fixture
run_on_cells "CREATE MATERIALIZED VIEW proj_count AS SELECT org, count(*) FROM proj GROUP BY org"
is_hidden=true
[ "${CONTROL:-0}" = 1 ] && is_hidden=false
register_cells "public.proj: {column: org, hide_unowned: $is_hidden}"
[ "$(run_on_router "SELECT count FROM proj_count WHERE org = 1")" = 2 ] || exit
start_ready_move

(until [ -e "$work_directory/stop" ]; do
  [ "$(run_on_target "SELECT count(*) FROM proj_count WHERE org = 1")" = 1 ] && run_on_target "REFRESH MATERIALIZED VIEW proj_count" && break; sleep 0.02
done; touch "$work_directory/stop") &
run_on_router "BEGIN" "UPDATE proj SET n = n + 1 WHERE id = 2" "\\! touch $work_directory/writing; until [ -e $work_directory/stop ]; do sleep 0.02; done" "COMMIT" &
until [ -e "$work_directory/writing" ]; do sleep 0.02; done
run_cutover
expect_equal "count in the view after the move" 2 "$(run_on_router "SELECT count FROM proj_count WHERE org = 1")"
finish_case
