#!/usr/bin/env bash
# After a copy of cell-1's files, tenant 1 inserts rows and moves to cell-2. Then cell-1 is restored from the copy, which keeps its timeline.
# Expected (docs/collisions.md, "Sequence shares"): cell-1 does not issue IDs that cell-2 holds, so tenant 2 can move there.
# CONTROL=1 copies the files after the insertion.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
. "$(dirname "$0")/../support/restored_cell.bash"
start_cluster
create_fixture
run_on_cells "CREATE TABLE ticket(id bigserial PRIMARY KEY, org int NOT NULL)"
register_cells
insert_tickets() { run_sql "$(get_router_dsn "$1")" "INSERT INTO ticket(org) SELECT $1 FROM generate_series(1, 100) RETURNING id" >>"$work_directory/ids" 2>/dev/null; }
is_control || copy_cell_files cell-1
wait_until 30 insert_tickets 1 || exit
is_control && copy_cell_files cell-1
cellshift move start 1 --to cell-2 --wait --timeout 60s >/dev/null 2>&1 && cellshift move purge 1 --timeout 60s >/dev/null 2>&1 || exit
restore_cell_files cell-1 "$CELL_1_DSN"
wait_until 30 has_result "$CELL_1_DSN" "SELECT state FROM cellshift.ownership WHERE tenant = '1'" sealed || exit
sleep 12 # The controllers check the shares every 10 s.
wait_until 30 insert_tickets 2 || exit
expect_equal "IDs that both tenants have" 0 "$(sort "$work_directory/ids" | uniq -d | wc -l)"
cellshift move start 2 --to cell-2 --wait --timeout 60s >/dev/null 2>&1
expect_equal "move of tenant 2" moved "$(get_move_field phase 2)$(get_move_field error 2)"
finish_case
