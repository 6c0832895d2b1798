#!/bin/bash
# After the cutover's gates have passed, a routed client inserts a row and refreshes a materialized view. The refresh takes 5 s, and spans the cutover.
# Expected: if the refresh succeeds, the client's next read of the view has the row. CONTROL=1 has no cutover.
. "$(dirname "$0")/../lib.sh"
start_cluster
create_fixture
run_on_cells "CREATE MATERIALIZED VIEW proj_count AS SELECT org, count(*) FROM proj WHERE path <> 'new' OR pg_sleep(5)::text = '' GROUP BY org; CREATE UNIQUE INDEX ON proj_count(org)"
register_cells
start_ready_move

# An open writer delays the attempt until the refresh is running.
run_on_router "BEGIN" "UPDATE proj SET n = n + 1 WHERE id = 2" "\\! touch $work_directory/writing; until [ -e $work_directory/stop ]; do sleep 0.02; done" "COMMIT" &
until [ -e "$work_directory/writing" ]; do sleep 0.02; done
if [ "${CONTROL:-0}" != 1 ]; then
  cellshift move cutover 1 --timeout 60s >/dev/null 2>&1 &
  for _ in $(seq 300); do [ "$(run_on_target "SELECT count(*) FROM proj_count WHERE org = 1")" = 1 ] && break; sleep 0.05; done
fi
run_on_router "INSERT INTO proj(id, org, path) VALUES (10, 1, 'new')" || exit
(sleep 0.3; touch "$work_directory/stop") &
if run_on_router "REFRESH MATERIALIZED VIEW CONCURRENTLY proj_count"; then
  echo "phase after the refresh: $(get_move_field phase)"
  expect_equal "count in the view after the refresh" 3 "$(run_on_router "SELECT count FROM proj_count WHERE org = 1")"
fi
finish_case
