#!/usr/bin/env bash
# After its move, the tenant drops its own sequence, which the application creates on demand. After a revert, that sequence must
# still be absent, so that a new one starts at 1. CONTROL=1 omits the revert.
. "$(dirname "$0")/../lib.sh"
start_cluster
create_fixture
register_cells $'\nsequences:' 'public.ticket_{tenant}: tenant'
take_number() { run_on_router "CREATE SEQUENCE IF NOT EXISTS ticket_1" "SELECT nextval('ticket_1')" 2>&1 | tail -1; }
[ "$(take_number)" = 1 ] || exit
start_ready_move
run_cutover
run_on_router "DROP SEQUENCE ticket_1" || exit
[ "${CONTROL:-}" = 1 ] || cellshift move revert 1 --timeout 60s >/dev/null 2>&1 || exit
expect_equal "the dropped sequence" "" "$(run_on_router "SELECT to_regclass('ticket_1')")"
expect_equal "the first number of the new sequence" 1 "$(take_number)"
finish_case
