#!/usr/bin/env bash
# Steps 1 and 2 of the rolling upgrade from format version 4: a move is paused, and the controller restarts with the current release.
# Eight clients of the moving tenant keep running short transactions, each of which inserts a ticket and a reply.
# Expected: the controller upgrades the fence within 20 s, and registers a sign-up.
# CONTROL=1 runs no clients.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/earlier_release.bash"
use_release 54ffe4b
start_cluster
create_fixture
run_on_cells "CREATE TABLE ticket(id bigserial PRIMARY KEY, org int NOT NULL);
  CREATE TABLE reply(id bigserial PRIMARY KEY, ticket bigint NOT NULL); CREATE INDEX ON reply(ticket)"
register_cells 'public.reply: {parent: {column: ticket, table: public.ticket}}'
start_ready_move
cellshift move pause 1 >/dev/null || exit
if [ -z "${CONTROL:-}" ]; then
  echo "WITH inserted AS (INSERT INTO ticket(org) VALUES (1) RETURNING id) INSERT INTO reply(ticket) SELECT id FROM inserted" >"$work_directory/transaction.sql"
  pgbench -n -c 8 -R 400 -T 120 --max-tries 10 -f "$work_directory/transaction.sql" "$(get_router_dsn 1)" >"$work_directory/pgbench.log" 2>&1 &
  client_pid=$!
  has_replies() { [ "$(run_on_source "SELECT count(*) > 400 FROM reply")" = t ]; }
  wait_until 30 has_replies || exit
fi

upgrade_process controller-1
run_on_source "INSERT INTO org VALUES (7)" || exit
expect_equal "fence of cell-1" upgraded "$(wait_until 20 has_current_fence "$CELL_1_DSN" && echo upgraded || echo outdated)"
wait_until 10 cellshift route get 7
expect_equal "route of the sign-up" cell-1 "$(get_route_cell 7)"
echo "lock timeouts of the installation: $(grep -c 'cellshift ERROR:  canceling statement due to lock timeout' "$cluster_directory/cell-1.log")"
[ -n "${CONTROL:-}" ] || kill "$client_pid"
finish_case
