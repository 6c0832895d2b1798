#!/usr/bin/env bash
# The home is restored from files that lack user 4, which the replica has. Its confirmation is late, because the controller is paused.
# Expected: that is no conflict, and once the home accepts writes, a tenant on the replica can reference a new user (docs/global-tables.md). CONTROL=1 has no lost user.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
. "$(dirname "$0")/../support/global_fixture.bash"
. "$(dirname "$0")/../support/restored_cell.bash"
start_cluster
create_global_fixture
register_global_cells
copy_cell_files cell-1
[ -n "${CONTROL:-}" ] || wait_until 30 run_on_home "INSERT INTO users VALUES (4, 'lost@example.com')" || exit
wait_for_replica || exit
controller_pid=$(get_node_pid controller-1)
trap 'kill -CONT "$controller_pid"; report_result' EXIT
kill -STOP "$controller_pid"
restore_cell_files cell-1 "$CELL_1_DSN"
wait_until 30 has_result "$CELL_2_DSN" "SELECT error ~ 'that only cell' FROM cellshift.global_state" t
expect_equal "the replica reports a conflict" f "$(run_sql "$CELL_2_DSN" "SELECT error ~ 'conflict' FROM cellshift.global_state")"
kill -CONT "$controller_pid"
wait_until 120 run_on_home "INSERT INTO users VALUES (9, 'new@example.com')" || exit
wait_for_replica 120
expect_equal "a tenant on cell-2 references a new user" "" "$(run_as_tenant 3 "INSERT INTO member VALUES (9, 3, 9)" 2>&1 | head -1)"
finish_case
