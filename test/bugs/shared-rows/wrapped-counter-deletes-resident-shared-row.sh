#!/usr/bin/env bash
# A move never deletes a neighbour's row. The target has run 2^32 transactions since its resident inserted 5,000 `shared` rows, so the mover's
# transaction has the 32-bit ID that one of those frozen rows has as xmin. No key collides. Expected: the tenant moves, and all those rows and their children remain.
# CONTROL=1 wraps the counter too, but to just past those IDs.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/wraparound.bash"
start_cluster; create_fixture
run_on_cells "CREATE TABLE account(id bigint PRIMARY KEY, email text); CREATE TABLE member(id bigint PRIMARY KEY, org int NOT NULL, account bigint REFERENCES account);
  CREATE TABLE credential(id bigint PRIMARY KEY, account bigint REFERENCES account); CREATE INDEX ON credential(account)"
run_on_source "INSERT INTO account VALUES (1, 'moves'); INSERT INTO member VALUES (1, 1, 1)" || exit
create_old_rows "INSERT INTO account VALUES (resident_id, 'resident')"
run_on_target "INSERT INTO credential SELECT id, id FROM account" || exit
wrap_target_counter
register_cells 'public.account: shared' 'public.credential: {parent: {column: account, table: public.account}}'
count_resident_rows() { run_on_target "SELECT count(*), (SELECT count(*) FROM credential) FROM account WHERE email = 'resident'"; }
[ "$(count_resident_rows)" = '5000|5000' ] || exit
cellshift move start 1 --to cell-2 --wait --timeout 60s >/dev/null 2>&1
expect_equal phase moved "$(get_move_field phase)"
expect_equal "the resident's accounts and credentials" '5000|5000' "$(count_resident_rows)"
finish_case
