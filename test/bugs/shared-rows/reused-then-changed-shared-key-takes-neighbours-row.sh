#!/usr/bin/env bash
# During its move, tenant 1 deletes a shared row. Before the mover's next round, tenant 2 creates a row with that key, and changes its key.
# It is tenant 2's row, so it must stay on the source and survive the purge. CONTROL=1 creates it with an unused key.
. "$(dirname "$0")/../lib.sh"
start_cluster
create_fixture
run_on_cells "CREATE TABLE account(email text PRIMARY KEY, name text);
  CREATE TABLE seat(org int NOT NULL, email text REFERENCES account, PRIMARY KEY (org, email))"
register_cells 'public.account: shared'
run_as_neighbour() { run_sql "$(get_router_dsn 2)" "$@"; }
run_on_router "INSERT INTO account VALUES ('a@example.com', 'of tenant 1')" || exit
start_ready_move
stop_mover
email=a@example.com
[ "${CONTROL:-}" != 1 ] || email=c@example.com
run_on_router "DELETE FROM account WHERE email = 'a@example.com'" || exit
run_as_neighbour "INSERT INTO account VALUES ('$email', 'of tenant 2')" "UPDATE account SET email = 'b@example.com' WHERE email = '$email'" || exit
restart_processes
run_cutover

account_sql="SELECT name FROM account WHERE email = 'b@example.com'"
expect_equal "the neighbour's row on the target" "" "$(run_on_target "$account_sql")"
cellshift move purge 1 --timeout 60s >/dev/null 2>&1 || exit
expect_equal "the neighbour's row after the purge" "of tenant 2" "$(run_as_neighbour "$account_sql")"
finish_case
