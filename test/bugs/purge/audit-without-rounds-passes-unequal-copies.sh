#!/usr/bin/env bash
# After its move, tenant 1 keeps updating a new row whose unique value a neighbour has on the old cell, so reverse replication stops and the audit runs without rounds.
# Expected: the audit is not `passed`, which docs/recovery.md defines as "The copies are equal", while the old copy lacks that row. CONTROL=1 does not update the row.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
start_cluster; create_fixture; register_cells; start_ready_move
# This reader delays the first audit until the insert, as the hours of a large tenant's audit do.
coproc reader { run_on_source; }
echo "BEGIN; SELECT 'open' FROM cellshift.check_owner('1');" >&"${reader[1]}"; read -r -t 60 _ <&"${reader[0]}" || exit
run_cutover
run_on_router "INSERT INTO proj(id, org, path) VALUES (21, 1, 'c')" || exit
echo 'ROLLBACK; \q' >&"${reader[1]}"
get_audit_state() { cellshift move status 1 --json | "$PYTHON" -c 'import json, sys; print(json.load(sys.stdin)["copy_audits"][0]["state"])'; }
is_interrupted() { [ "$(get_audit_state)" = interrupted ]; }
wait_until 60 is_interrupted || exit
is_control || (until [ -e "$work_directory/stop" ]; do run_on_router "UPDATE proj SET n = n + 1 WHERE id = 21"; done) >/dev/null 2>&1 &
cellshift move audit 1 --timeout 120s >/dev/null 2>&1
[ "$(run_on_source "SELECT count(*) FROM proj WHERE id = 21")" = 0 ] || exit
expect_equal "state of the audit" explained "$(get_audit_state)"
finish_case
