#!/usr/bin/env bash
# Tenant 1 drops its own sequence after a move that was aborted while its cutover waited for a writer, and then moves to the same target.
# Expected: the sequence stays dropped, so the tenant can create it again with other options. CONTROL=1 omits the aborted move.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
start_cluster; create_fixture
run_on_source "CREATE SEQUENCE ticket_1" "SELECT setval('ticket_1', 100)" >/dev/null || exit
register_cells $'public.proj: {column: org}\nsequences: {"public.ticket_{tenant}": tenant}'
if ! is_control; then
  start_ready_move
  (echo "BEGIN; UPDATE proj SET n = 1 WHERE id = 1;"; until [ -e "$work_directory/aborted" ] || [ -e "$work_directory/stop" ]; do sleep 0.1; done) | run_on_source &
  wait_until 20 has_result "$CELL_1_DSN" "SELECT count(*) FROM pg_stat_activity WHERE usename = 'app' AND backend_xid IS NOT NULL" 1 || exit
  cellshift move cutover 1 --no-wait >/dev/null || exit
  wait_until 60 has_result "$CELL_2_DSN" "SELECT to_regclass('ticket_1')" ticket_1 || exit
  cellshift move abort 1 --timeout 60s >/dev/null || exit
  touch "$work_directory/aborted"
fi
run_on_router "DROP SEQUENCE ticket_1" || exit
start_ready_move; run_cutover
expect_equal "dropped sequence on the owner" "" "$(run_on_router "SELECT to_regclass('ticket_1')")"
expect_equal "first number of the new sequence" 5000 "$(run_on_router "CREATE SEQUENCE IF NOT EXISTS ticket_1 START 5000" "SELECT nextval('ticket_1')" 2>/dev/null)"
finish_case
