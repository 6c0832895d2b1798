#!/usr/bin/env bash
# In the source's backup, tenants 1 and 2 reference account 1, and nothing references account 2. Tenant 1 moves with both, and the source is restored.
# Expected: the source refuses writes of both accounts and their keys, also after the purge, which keeps the neighbour's account. The neighbour
# cannot take the outdated account to another cell, and the documented statement releases it.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
. "$(dirname "$0")/../support/restored_cell.bash"
start_cluster
create_fixture
run_on_cells "CREATE TABLE account(id bigint PRIMARY KEY, password text); CREATE TABLE api_key(id bigint PRIMARY KEY, account bigint NOT NULL REFERENCES account, secret text);
  CREATE TABLE member(id bigint PRIMARY KEY, org int NOT NULL, account bigint REFERENCES account, role text)"
run_on_source "INSERT INTO account SELECT generate_series(1, 3); INSERT INTO api_key VALUES (1, 1); INSERT INTO member VALUES (1, 1, 1), (2, 2, 1), (3, 2, 3)" || exit
register_cells $'public.account: shared\n  public.api_key: {parent: {column: account, table: public.account}}'
copy_cell_files cell-1
wait_until 30 run_on_source "DELETE FROM member WHERE id = 2; INSERT INTO member VALUES (4, 1, 2)" || exit
start_ready_move
run_cutover
restore_cell_files cell-1 "$CELL_1_DSN"
wait_until 60 has_result "$CELL_1_DSN" "SELECT cellshift.is_server_recorded()" t || exit

check_source_writes() {
  local statement
  for statement in "UPDATE account SET password = 'a' WHERE id = 1" "UPDATE account SET password = 'a' WHERE id = 2" "DELETE FROM account WHERE id = 2" \
    "UPDATE api_key SET secret = 'a'" "INSERT INTO api_key VALUES (2, 1)" "INSERT INTO member VALUES (5, 2, 2)"; do
    expect_equal "$statement, $1" "ERROR:  40001" "$(try_sql "$CELL_1_APP_DSN" "$statement")"
  done
  expect_equal "neighbour's own writes, $1" "" "$(try_sql "$CELL_1_APP_DSN" "UPDATE account SET password = 'a' WHERE id = 3; UPDATE member SET role = 'a' WHERE org = 2")"
}
check_source_writes "before the purge"
cellshift move purge 1 --timeout 90s | tail -1
require_phase done 1s
wait_until 60 has_result "$CELL_1_DSN" "SELECT cellshift.has_fenced_rows()" f || exit
check_source_writes "after the purge"
expect_equal "neighbour's accounts after the purge" 1,3 "$(run_on_source "SELECT string_agg(a.id::text, ',' ORDER BY a.id) FROM member JOIN account a ON a.id = account")"
expect_match "plan of the neighbour's move" 'already assigned.*\(1\) by tenant 1' "$(cellshift move plan 2 --to cell-2 2>&1 | tr -s '\n ' ' ')"
run_sql "$CELL_1_DSN" "DELETE FROM cellshift.departed_row WHERE tenant = '1'" || exit
expect_equal "write of a released account" "" "$(try_sql "$CELL_1_APP_DSN" "UPDATE account SET password = 'b' WHERE id = 1")"
finish_case
