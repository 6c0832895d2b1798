#!/usr/bin/env bash
# A standby in the source's DSN is stopped for the whole move, and starts again while its primary does not answer. A client updates a row through the router,
# and reads it on that standby with check_owner. Expected: the cutover waits, check_owner refuses, or the read is current, and the standby gets the seal when its primary answers.
# Control: the standby is stopped only after the move.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
. "$(dirname "$0")/../support/replication_proxy.bash"
start_cluster --standbys 1 --replication async
create_fixture
register_cells
sleep 3
is_control || stop_node cell-1-standby-1 INT
start_move_or_accept_refusal
run_cutover_or_accept_refusal
is_control && stop_node cell-1-standby-1 INT
run_on_router "UPDATE proj SET n = 1 WHERE id = 1" || exit
pause_node cell-1
data_directory=$cluster_directory/cell-1-standby-1/data
user_command=(); ((EUID == 0)) && user_command=(setpriv --reuid "$(stat -c %u "$data_directory")" --regid "$(stat -c %g "$data_directory")" --clear-groups)
("${user_command[@]}" postgres -D "$data_directory" >/dev/null 2>&1 &
  until [ -e "$work_directory/stop" ]; do sleep 0.2; done; kill -QUIT $!; wait) &
standby_dsn=$(get_server_dsn "$CELL_1_APP_DSN" 2)
wait_until 30 has_result "$standby_dsn" "SELECT 1" 1 || exit
expect_match "guarded read on the old cell's standby" '^(1|ERROR:  40001)$' "$(try_sql "$standby_dsn" "SELECT n FROM cellshift.check_owner('1'), proj WHERE id = 1")"
resume_node cell-1
wait_until 60 has_standby_seal 2 || record_failure "the standby lacks the seal after its primary has resumed"
finish_case
