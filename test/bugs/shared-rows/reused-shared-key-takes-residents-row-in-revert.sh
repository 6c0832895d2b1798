#!/usr/bin/env bash
# During reverse replication, tenant 1 changes the key of a shared row. A resident of its new cell then creates a row with the old key.
# That row must survive a revert and its purge. CONTROL=1 gives the resident's row another key.
. "$(dirname "$0")/../lib.sh"
start_cluster
create_fixture
run_on_cells "CREATE TABLE account(email text PRIMARY KEY, name text);
  CREATE TABLE seat(org int NOT NULL, email text REFERENCES account ON UPDATE CASCADE, PRIMARY KEY (org, email))"
run_on_target "INSERT INTO org VALUES (3)" || exit
register_cells 'public.account: shared'
run_as_resident() { run_sql "$(get_router_dsn 3)" "$@"; }
run_on_router "INSERT INTO account VALUES ('a@example.com', 'of tenant 1'); INSERT INTO seat VALUES (1, 'a@example.com')" || exit
start_ready_move
run_cutover

email=a@example.com
[ "${CONTROL:-}" != 1 ] || email=c@example.com
run_on_router "UPDATE account SET email = 'b@example.com' WHERE email = 'a@example.com'" || exit
run_as_resident "INSERT INTO account VALUES ('$email', 'of tenant 3')" || exit
{ cellshift move revert 1 --timeout 60s && cellshift move purge 1 --timeout 60s; } >/dev/null 2>&1 || exit
expect_equal "the resident's row after the purge" "of tenant 3" "$(run_as_resident "SELECT name FROM account WHERE email = '$email'")"
finish_case
