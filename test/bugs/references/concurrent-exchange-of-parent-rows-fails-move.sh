#!/usr/bin/env bash
# Tenants 1 and 2 move to the same cell, and neither move is paused. Up to 20 transactions each exchange a project of each tenant.
# The projects have notes, and those have comments. Expected: both moves succeed. CONTROL=1 updates the projects without changing their tenants.
. "$(dirname "$0")/../lib.sh"
start_cluster
create_fixture
run_on_cells "CREATE TABLE comment(id bigint PRIMARY KEY, note bigint NOT NULL); CREATE INDEX ON comment(note); CREATE INDEX ON note(proj)"
run_on_source "INSERT INTO note VALUES (1, 1), (3, 3); INSERT INTO comment VALUES (1, 1), (3, 3)" || exit
register_cells 'public.comment: {parent: {column: note, table: public.note}}'
start_ready_move
{ cellshift move start 2 --to cell-2 --cutover manual && cellshift move wait 2 --phase ready --timeout 60s; } >/dev/null || exit
assignment="org = 3 - org"; [ "${CONTROL:-0}" = 1 ] && assignment="n = n + 1"
for exchange_count in $(seq 20); do
  run_on_source "UPDATE proj SET $assignment WHERE id IN (1, 3)" || exit
  sleep 1.5
  [[ $(get_move_field phase 1)$(get_move_field phase 2) = *failed* ]] && break
done
echo "exchanges: $exchange_count"
for tenant in 1 2; do
  cellshift move cutover "$tenant" --timeout 30s >/dev/null 2>&1
  echo "tenant $tenant: $(get_move_field error "$tenant")"
done
expect_equal "phases" "moved moved" "$(get_move_field phase 1) $(get_move_field phase 2)"
finish_case
