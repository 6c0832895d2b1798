#!/usr/bin/env bash
# After the backup of cell-1, tenant 1 arrives there, references an older shared row, and leaves with it. Then cell-1 is restored.
# Expected: cell-1 refuses a write of that row, and accepts one of a neighbour's. CONTROL=1 takes the backup after the tenant's arrival.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
. "$(dirname "$0")/../support/restored_cell.bash"
move_and_purge() { { cellshift move start 1 --to "$1" --wait --timeout 90s && cellshift move purge 1 --timeout 90s; } >/dev/null || exit; }
start_cluster
create_fixture
run_on_cells "CREATE TABLE account(id bigint PRIMARY KEY, password text); CREATE TABLE member(id bigint PRIMARY KEY, org int NOT NULL, account bigint REFERENCES account)"
run_on_source "DELETE FROM proj WHERE org = 1; DELETE FROM org WHERE id = 1; INSERT INTO account VALUES (1, 'first'), (2, 'neighbour'); INSERT INTO member VALUES (2, 2, 2)" || exit
run_on_target "INSERT INTO org VALUES (1)" || exit
register_cells 'public.account: {kind: shared, unreferenced: stay}'
is_control || copy_cell_files cell-1
wait_until 30 run_on_router "INSERT INTO proj(id, org) VALUES (1, 1)" || exit
move_and_purge cell-1
is_control && copy_cell_files cell-1
wait_until 30 run_on_router "INSERT INTO member VALUES (1, 1, 1)" || exit
move_and_purge cell-2
restore_cell_files cell-1 "$CELL_1_DSN"
wait_until 60 has_result "$CELL_1_DSN" "SELECT cellshift.is_server_recorded()" t || exit
wait_until 90 run_on_source "UPDATE account SET password = 'changed' WHERE id = 2" 2>/dev/null || record_failure "write of the neighbour's shared row"
expect_equal "shared row on the owner" first "$(run_on_router "SELECT password FROM account WHERE id = 1")"
expect_match "write of the shared row on the old cell" '^ERROR:  40001$' \
  "$(try_sql "$CELL_1_APP_DSN" "UPDATE account SET password = 'second' WHERE id = 1 RETURNING password")"
finish_case
