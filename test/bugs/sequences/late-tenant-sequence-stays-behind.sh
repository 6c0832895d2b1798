#!/usr/bin/env bash
# A guarded direct transaction creates the tenant's sequence and takes a number. The cutover falls between its last check_owner and its COMMIT.
# No number may be issued twice. CONTROL=1 commits before the cutover.
. "$(dirname "$0")/../lib.sh"
start_cluster
create_fixture
register_cells $'\nsequences:' 'public.ticket_{tenant}: tenant'
start_ready_move

run_on_source <<SQL >/dev/null &
BEGIN;
SELECT cellshift.check_owner('1');
CREATE SEQUENCE IF NOT EXISTS ticket_1;
SELECT nextval('ticket_1');
SELECT cellshift.check_owner('1');
\! touch $work_directory/open; until [ -e $work_directory/stop ]; do sleep 0.05; done
COMMIT;
SQL
client_pid=$!
commit_transaction() { touch "$work_directory/stop"; wait "$client_pid" && expected_number=2 || expected_number=1; }
until [ -e "$work_directory/open" ]; do kill -0 "$client_pid" || exit; sleep 0.05; done
[ "${CONTROL:-}" != 1 ] || commit_transaction
request_lasting_cutover 1 20s >/dev/null 2>&1
[ "${CONTROL:-}" = 1 ] || commit_transaction
require_phase moved
expect_equal "the next number" "$expected_number" "$(run_on_router "CREATE SEQUENCE IF NOT EXISTS ticket_1" "SELECT nextval('ticket_1')" 2>&1 | tail -1)"
finish_case
