#!/usr/bin/env bash
# A shared table has a UNIQUE column without NOT NULL, and no primary key. Tenant 2 has created a row that differs from tenant 1's in every column,
# and has not referenced it yet. It must stay on the source. CONTROL=1 makes the column NOT NULL.
. "$(dirname "$0")/../lib.sh"
start_cluster
create_fixture
constraint=UNIQUE
[ "${CONTROL:-}" != 1 ] || constraint="UNIQUE NOT NULL"
run_on_cells "CREATE TABLE account(email text $constraint, name text);
  CREATE TABLE seat(org int NOT NULL, email text REFERENCES account(email), PRIMARY KEY (org, email))"
register_cells 'public.account: shared'
run_as_neighbour() { run_sql "$(get_router_dsn 2)" "$@"; }
run_on_router "INSERT INTO account VALUES ('a@example.com', 'Ann'); INSERT INTO seat VALUES (1, 'a@example.com')" || exit
run_as_neighbour "INSERT INTO account VALUES ('b@example.com', 'Bob')" || exit

# A refusal of the table is correct too.
if { cellshift move start 1 --to cell-2 && cellshift move wait 1 --phase moved --timeout 60s; } >/dev/null 2>&1; then
  cellshift move purge 1 --timeout 60s >/dev/null 2>&1 || exit
else
  [ "$(get_move_field phase)" = failed ] || exit
fi
name_sql="SELECT name FROM account WHERE email = 'b@example.com'"
expect_equal "the neighbour's row on the target" "" "$(run_on_target "$name_sql")"
expect_equal "the neighbour's row on its cell" Bob "$(run_as_neighbour "$name_sql")"
finish_case
