#!/usr/bin/env bash
# During its move, tenant 1 deletes a shared row. Tenant 2 then creates a row with that key through a router, with a child, and references it
# only after the cutover. It is tenant 2's row, so it must stay on the source and survive the purge. CONTROL=1 deletes the first row before the move.
. "$(dirname "$0")/../lib.sh"
start_cluster
create_fixture
run_on_cells "CREATE TABLE account(email text PRIMARY KEY, name text);
  CREATE TABLE api_key(token text PRIMARY KEY, email text NOT NULL REFERENCES account);
  CREATE TABLE seat(org int NOT NULL, email text REFERENCES account, PRIMARY KEY (org, email))"
register_cells 'public.account: shared' 'public.api_key: {parent: {column: email, table: public.account}}'
run_as_neighbour() { run_sql "$(get_router_dsn 2)" "$@"; }
delete_account() { run_on_router "DELETE FROM seat WHERE org = 1; DELETE FROM account WHERE email = 'a@example.com'" || exit; }
run_on_router "INSERT INTO account VALUES ('a@example.com', 'of tenant 1'); INSERT INTO seat VALUES (1, 'a@example.com')" || exit

[ "${CONTROL:-}" != 1 ] || delete_account
start_ready_move
[ "${CONTROL:-}" = 1 ] || delete_account
run_as_neighbour "INSERT INTO account VALUES ('a@example.com', 'of tenant 2'); INSERT INTO api_key VALUES ('token', 'a@example.com')" || exit
run_cutover

account_sql="SELECT name, token FROM account LEFT JOIN api_key USING (email)"
expect_equal "the neighbour's rows on the target" "" "$(run_on_target "$account_sql")"
cellshift move purge 1 --timeout 60s >/dev/null 2>&1 || exit
expect_equal "the neighbour's rows after the purge" "of tenant 2|token" "$(run_as_neighbour "$account_sql")"
expect_equal "the neighbour's reference" "" "$(run_as_neighbour "INSERT INTO seat VALUES (2, 'a@example.com')" 2>&1 | head -1)"
finish_case
