#!/usr/bin/env bash
# Tenant 1 has moved to cell-2 with its own sequence. The controller dies during an attempt of its revert, so cell-2 keeps the tenant.
# Expected: nextval of a stale direct client on cell-1 still fails with 2200H, and repeats no number of the owner, also after `move abort`.
# CONTROL=1 kills the controller before the attempt.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
. "$(dirname "$0")/../support/failpoints.bash"
start_cluster; create_fixture
run_on_source "CREATE SEQUENCE ticket_1" "SELECT setval('ticket_1', 100)" >/dev/null || exit
printf '%s\n' 'root: {table: public.org, key: id}' 'default_columns: [org]' 'sequences: {"public.ticket_{tenant}": tenant}' \
  'tables: {public.note: {parent: {column: proj, table: public.proj}}}' >"$work_directory/tenancy.yaml"
{ apply_tenancy "$work_directory/tenancy.yaml" && cellshift cell add cell-1 --dsn "$CELL_1_DSN" && cellshift cell add cell-2 --dsn "$CELL_2_DSN"; } >/dev/null || exit
start_ready_move; run_cutover
get_stale_result() { run_on_source "SELECT nextval('ticket_1')" 2>&1 | sed -E 's/.*reached maximum value.*/2200H/'; }
[ "$(get_stale_result)" = 2200H ] && run_on_router "SELECT nextval('ticket_1')" >/dev/null || exit
cellshift move start 1 --to cell-1 --cutover manual >/dev/null || exit
require_phase ready
if is_control; then stop_node controller-1 KILL; else
  prevent_recovery; arm_mover_suspension cutover/after-sequences
  cellshift move cutover 1 --no-wait >/dev/null && wait_until 60 is_mover_suspended || exit
  stop_node controller-1 KILL; resume_mover
  wait_until 60 has_result "$CELL_2_DSN" "SELECT state <> 'sealed' FROM cellshift.ownership WHERE tenant = '1'" t || exit
fi
echo "number from the owner, cell-2: $(run_on_router "SELECT nextval('ticket_1')")"
expect_equal "nextval on cell-1 after the attempt" 2200H "$(get_stale_result)"
stop_node mover-1 KILL; restart_processes
cellshift move abort 1 --timeout 60s >/dev/null || exit
echo "number from the owner, cell-2: $(run_on_router "SELECT nextval('ticket_1')")"
expect_equal "nextval on cell-1 after the abort" 2200H "$(get_stale_result)"
finish_case
