#!/usr/bin/env bash
# At the cutover, a session has a temporary table whose default calls the tenant's sequence. The sequence must still move with its position.
# CONTROL=1 omits that default.
. "$(dirname "$0")/../lib.sh"
start_cluster
create_fixture
run_on_source "CREATE SEQUENCE ticket_1; SELECT setval('ticket_1', 100)" >/dev/null || exit
register_cells $'\nsequences:' 'public.ticket_{tenant}: tenant'
start_ready_move

default_clause="DEFAULT nextval('ticket_1')"
[ "${CONTROL:-}" != 1 ] || default_clause=
run_on_router <<SQL 2>/dev/null &
CREATE TEMPORARY TABLE imported_ticket(number bigint $default_clause, title text);
\! touch $work_directory/open; until [ -e $work_directory/stop ]; do sleep 0.05; done
SQL
until [ -e "$work_directory/open" ]; do kill -0 $! || exit; sleep 0.05; done
run_cutover
expect_equal "the next number" 101 "$(run_on_router "CREATE SEQUENCE IF NOT EXISTS ticket_1" "SELECT nextval('ticket_1')" 2>&1 | tail -1)"
finish_case
