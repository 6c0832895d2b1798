#!/usr/bin/env bash
# Tenant 3 holds FOR SHARE on one global row on the replica cell-2, and the home updates that row. The home then inserts another row, which tenant 4 references.
# Expected: the write of tenant 4 succeeds. Control: tenant 3 reads the row without a lock.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
start_cluster
create_fixture
run_on_cells "CREATE TABLE account(id bigint PRIMARY KEY, name text); CREATE TABLE seat(id bigint PRIMARY KEY, org int NOT NULL, account bigint REFERENCES account)"
run_on_source "INSERT INTO account VALUES (7, 'old')" && run_on_target "INSERT INTO org VALUES (3), (4)" || exit
register_cells 'public.account: global' $'\nglobal_home: cell-1'
wait_until 60 has_result "$CELL_2_APP_DSN" "SELECT name FROM account" old || exit
locking_clause="FOR SHARE"; is_control && locking_clause=
open_session holder "$(get_router_dsn 3)"
run_in_session holder "BEGIN; SELECT name FROM account WHERE id = 7 $locking_clause" >/dev/null
run_on_source "UPDATE account SET name = 'new' WHERE id = 7" "INSERT INTO account VALUES (8, 'other')" || exit
sleep 10
expect_equal "error of tenant 4" "" "$(try_sql "$(get_router_dsn 4)" "INSERT INTO seat VALUES (1, 4, 8)")"
finish_case
