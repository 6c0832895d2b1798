#!/usr/bin/env bash
# Tenant 1 has moved to a global replica, where a user's deletion cascades to its member.
# Expected: move status does not ask the operator to route Cellshift's own session. CONTROL=1 deletes a user without a member.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/global_fixture.bash"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
user_id=1
is_control && user_id=2
start_cluster
create_global_fixture
run_on_source "INSERT INTO users VALUES (1, 'a@example.com'), (2, 'b@example.com'); INSERT INTO member VALUES (1, 1, 1)" || exit
register_global_cells
start_ready_move
run_cutover
cellshift move audit 1 --timeout 60s >/dev/null 2>&1 || exit
run_on_home "DELETE FROM users WHERE id = $user_id" && wait_for_replica || exit
has_warning() { cellshift move status 1 | grep -oE 'role cellshift_cell_app.*without the guard'; }
expect_equal "warning about the replicator" "" "$(wait_until 15 has_warning)"
finish_case
