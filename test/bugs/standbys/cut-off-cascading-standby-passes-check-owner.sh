#!/usr/bin/env bash
# A standby in the source's DSN streams from another standby, and is cut off without a reset just before the freeze. After the cutover's timeout, a client updates a row
# through the router, and reads it on that standby with check_owner. Expected: the standby has at least the export, which keeps it fenced if promoted, check_owner refuses or the read is current,
# and the standby gets the seal once it streams again. Control: the standby keeps streaming.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
. "$(dirname "$0")/../support/replication_proxy.bash"
start_cluster --standbys 2 --replication async
create_fixture
start_replication_proxy 3 2
primary_port=$(get_server_port 1)
"$PYTHON" "$(dirname "$0")/../support/statement_proxy.py" "$(get_free_port 38)" "$primary_port" "$work_directory" cellshift.announce_cutover "kill -STOP $replication_proxy_pid" &
wait_until 20 test -s "$work_directory/proxy_port" || exit
CELL_1_DSN=${CELL_1_DSN/:$primary_port/:$(cat "$work_directory/proxy_port")} register_cells
wait_for_standby 3
start_ready_move
is_control || touch "$work_directory/armed"
request_lasting_cutover 1 30s >/dev/null 2>&1
is_control || wait_until 60 test -e "$work_directory/triggered" || exit
# While cell-1 owns the tenant, its standby only lags.
if [ "$(get_owner_cell)" != cell-1 ]; then
  expect_equal "the standby has the export or the seal" t "$(run_sql "$(get_server_dsn "$CELL_1_DSN" 3)" "SELECT state <> 'active' AND timeline <> 0 FROM cellshift.ownership WHERE tenant = '1'")"
  expect_current_standby_read 3
fi
kill -CONT "$replication_proxy_pid"
require_phase moved 150s
wait_until 30 has_standby_seal 3 || record_failure "the standby lacks the seal after the move"
finish_case
