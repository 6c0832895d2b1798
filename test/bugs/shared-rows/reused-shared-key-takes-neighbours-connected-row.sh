#!/usr/bin/env bash
# During its move, tenant 1 deletes a shared row. Tenant 2 then creates a shared address, and a row with that key that references the address.
# Both are tenant 2's rows, so they must stay on the source and survive the purge. CONTROL=1 uses an unused key.
. "$(dirname "$0")/../lib.sh"
start_cluster
create_fixture
run_on_cells "CREATE TABLE address(id int PRIMARY KEY); CREATE TABLE account(email text PRIMARY KEY, address int REFERENCES address);
  CREATE TABLE seat(org int NOT NULL, email text REFERENCES account, PRIMARY KEY (org, email))"
register_cells 'public.account: shared' 'public.address: shared'
run_as_neighbour() { run_sql "$(get_router_dsn 2)" "$@"; }
run_on_router "INSERT INTO account VALUES ('a@example.com')" || exit
start_ready_move
email=a@example.com
[ "${CONTROL:-}" != 1 ] || email=c@example.com
run_on_router "DELETE FROM account WHERE email = 'a@example.com'" || exit
run_as_neighbour "INSERT INTO address VALUES (2); INSERT INTO account VALUES ('$email', 2)" || exit
run_cutover 30s

count_sql="SELECT (SELECT count(*) FROM account), (SELECT count(*) FROM address)"
expect_equal "the neighbour's rows on the target" "0|0" "$(run_on_target "$count_sql")"
expect_equal "error of the purge" "" "$(cellshift move purge 1 --timeout 60s 2>&1 | grep -m1 '^Error')"
expect_equal "the neighbour's rows after the purge" "1|1" "$(run_as_neighbour "$count_sql")"
finish_case
