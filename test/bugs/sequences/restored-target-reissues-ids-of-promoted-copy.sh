#!/usr/bin/env bash
# Tenant 1 moves to cell-2 and inserts rows, which reverse replication applies to cell-1. cell-2 is restored from a copy of its files that precedes
# those rows and the flip, and the operator runs the printed `move revert --accept-lost-writes`.
# Expected (docs/collisions.md, "Sequence shares"): cell-2 does not issue IDs that cell-1 holds, so tenant 1 can move there again.
# CONTROL=1 inserts the rows before the flip.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
. "$(dirname "$0")/../support/restored_cell.bash"
start_cluster
create_fixture
run_on_cells "CREATE TABLE ticket(id bigserial PRIMARY KEY, org int NOT NULL)"
run_on_target "INSERT INTO org VALUES (3)" || exit
register_cells
insert_tickets() { run_sql "$(get_router_dsn "$1")" "INSERT INTO ticket(org) SELECT $1 FROM generate_series(1, 100) RETURNING id" >>"$work_directory/ids" 2>/dev/null; }
copy_cell_files cell-2
! is_control || wait_until 30 insert_tickets 1 || exit
cellshift move start 1 --to cell-2 --wait --timeout 60s >/dev/null || exit
is_control || wait_until 30 insert_tickets 1 || exit
wait_until 30 has_result "$CELL_1_DSN" "SELECT count(*) FROM ticket" 100 || exit
restore_cell_files cell-2 "$CELL_2_DSN"
wait_until 30 cellshift move revert 1 --accept-lost-writes --timeout 30s >/dev/null || exit
sleep 22 # The controllers check the shares every 10 s.
wait_until 30 insert_tickets 3 || exit
expect_equal "IDs that both tenants have" 0 "$(sort "$work_directory/ids" | uniq -d | wc -l)"
cellshift move start 1 --to cell-2 --wait --timeout 60s >/dev/null 2>&1
expect_equal "repeated move of tenant 1" moved "$(get_move_field phase)$(get_move_field error)"
finish_case
