#!/usr/bin/env bash
# A direct session without a tenant creates tenant 1's sequence, takes a number, and commits after a cutover was requested. Another does so after the cutover.
# Expected: no number is issued on both cells. CONTROL=1 commits before the cutover, and omits the second session.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
start_cluster
create_fixture
register_cells $'\nsequences:' 'public.ticket_{tenant}: tenant' 'public.order_{tenant}: tenant' 'public.job_{tenant}: tenant' 'public.job_1: local'
start_ready_move
open_session client "$CELL_1_APP_DSN"
open_session neighbour "$CELL_1_APP_DSN"
[ "$(run_in_session client "BEGIN; CREATE SEQUENCE ticket_1; SELECT nextval('ticket_1')")" = 1 ] || exit
[ -z "$(run_in_session neighbour "BEGIN; CREATE SEQUENCE ticket_2")" ] || exit
is_control || cellshift move cutover 1 --timeout 5s >/dev/null 2>&1
[ -z "$(run_in_session client COMMIT)" ] || exit
run_cutover
expect_equal "next number on the owner" 2 "$(run_on_target "CREATE SEQUENCE IF NOT EXISTS ticket_1" "SELECT nextval('ticket_1')" 2>/dev/null)"
is_control || expect_match "number on the old cell" '2200H|40001' "$(try_sql "$CELL_1_APP_DSN" "CREATE SEQUENCE order_1; SELECT nextval('order_1')")"
expect_equal "other sequences on the old cell" "1|1" "$(try_sql "$CELL_1_APP_DSN" "CREATE SEQUENCE order_2; CREATE SEQUENCE job_1; SELECT nextval('order_2'), nextval('job_1')")"
finish_case
