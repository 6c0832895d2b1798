#!/usr/bin/env bash
# A direct transaction passes check_owner, and after the cutover runs CREATE SEQUENCE. The application has no function, and so no exception handler.
# Expected: SQLSTATE 40001. CONTROL=1 runs an INSERT instead.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
start_cluster
create_fixture
register_cells $'\nsequences:' 'public.ticket_{tenant}: tenant'
start_ready_move
open_session client "$CELL_1_APP_DSN"
run_in_session client "BEGIN; SELECT cellshift.check_owner('1')" >/dev/null
run_cutover
write_sql="CREATE SEQUENCE ticket_1"
is_control && write_sql="INSERT INTO proj(id, org) VALUES (9, 1)"
expect_equal "error of the write" "ERROR:  40001" "$(run_in_session client "$write_sql")"
finish_case
