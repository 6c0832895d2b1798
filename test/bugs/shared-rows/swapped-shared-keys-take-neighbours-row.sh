#!/usr/bin/env bash
# Two tenants have each created a shared row with a deferrable key. During a move, one statement exchanges the keys.
# Expected: the move is refused, or each tenant still has its row after the purge. CONTROL=1 uses a temporary key. BEFORE_MOVE=1 exchanges them before the move.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
start_cluster
create_fixture
run_on_cells "CREATE TABLE slot(position int PRIMARY KEY DEFERRABLE, name text)"
register_cells 'public.slot: shared'
run_on_router "INSERT INTO slot VALUES (1, 'tenant')" && run_sql "$(get_router_dsn 2)" "INSERT INTO slot VALUES (2, 'neighbour')" || exit
swap_sql="UPDATE slot SET position = 3 - position"
is_control && swap_sql="UPDATE slot SET position = -position; UPDATE slot SET position = 3 + position"
[ -z "${BEFORE_MOVE:-}" ] || run_on_source "$swap_sql" || exit
start_move
if ! cellshift move wait 1 --phase ready --timeout 90s >/dev/null 2>&1; then
  expect_match "error of the move" "public.slot has a deferrable key" "$(get_move_field error)"
  finish_case
fi
[ -n "${BEFORE_MOVE:-}" ] || run_on_source "$swap_sql" || exit
run_cutover
cellshift move purge 1 --timeout 60s >/dev/null || exit
expect_equal "the tenant's cell" tenant "$(run_on_router "SELECT string_agg(name, ',') FROM slot")"
expect_equal "the neighbour's cell" neighbour "$(run_on_source "SELECT string_agg(name, ',') FROM slot")"
finish_case
