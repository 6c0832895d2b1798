#!/usr/bin/env bash
# An asynchronous standby in the source's DSN stops answering, as after a power failure. The operator requests the cutover.
# Expected: the tenant moves within 120 s. Control: the standby keeps running.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
start_cluster --standbys 1 --replication async --pg-setting wal_sender_timeout=10s
create_fixture
register_cells
start_ready_move
is_control || pause_node cell-1-standby-1
request_cutover
require_phase moved 120s
finish_case
