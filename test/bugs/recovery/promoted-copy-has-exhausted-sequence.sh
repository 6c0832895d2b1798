#!/usr/bin/env bash
# Tenant 1 moves with a tenant sequence, and draws a number from it. Its owner is lost, and the old copy is promoted.
# Expected: the sequence issues a later number.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
start_cluster
create_fixture
run_on_source "CREATE SEQUENCE ticket_1" || exit
register_cells $'\nsequences:\n  public.ticket_{tenant}: tenant'
cellshift move start 1 --to cell-2 --wait --timeout 90s >/dev/null && cellshift move audit 1 --timeout 90s >/dev/null || exit
issued_number=$(run_on_router "SELECT nextval('ticket_1')") || exit
stop_node cell-2 QUIT
wait_until 60 cellshift cell remove cell-2 --force && cellshift move revert 1 --accept-lost-writes --timeout 90s >/dev/null || exit
wait_until 60 has_result "$(get_router_dsn 1)" "SELECT count(*) FROM proj WHERE org = 1" 2 || exit
result=$(try_sql "$(get_router_dsn 1)" "SELECT nextval('ticket_1') > $issued_number")
expect_match "no repeated number" '^t$|^ERROR:  2200H$' "$result"
expect_equal "next number" t "$result"
finish_case
