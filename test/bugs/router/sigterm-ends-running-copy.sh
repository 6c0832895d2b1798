#!/usr/bin/env bash
# The router gets SIGTERM while a client's COPY FROM STDIN has 1 s of input left.
# Expected (docs/router.md): running statements get 5 s to finish, so the COPY stores its rows. CONTROL=1 runs an INSERT of the same duration.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
start_cluster; create_fixture; register_cells
if is_control; then
  run_on_router "INSERT INTO proj(id, org) SELECT g, 1 FROM generate_series(11, 12) g, pg_sleep(2)" &
else
  (echo 11,1; until [ -e "$work_directory/signalled" ] || [ -e "$work_directory/stop" ]; do sleep 0.05; done; sleep 1; echo 12,1) | run_on_router "COPY proj(id, org) FROM STDIN (FORMAT csv)" &
fi
client_pid=$!
wait_until 20 has_result "$CELL_1_DSN" "SELECT count(*) FROM pg_stat_activity WHERE usename = 'app' AND state = 'active' AND query ~ 'proj[(]'" 1 || exit
kill -TERM "$(get_node_pid router-1)"; touch "$work_directory/signalled"
wait "$client_pid"
expect_equal "stored rows" 2 "$(run_on_source "SELECT count(*) FROM proj WHERE id > 10")"
finish_case
