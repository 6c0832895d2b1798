#!/usr/bin/env bash
# The mover is down. A routed procedure, and then a query string, each commit a row and then reference a new global row, at READ COMMITTED.
# Expected: SQLSTATE 40001 means that nothing was applied. A request of which a part has committed gets 55000, as for any other refusal.
# CONTROL=1 leaves out the COMMIT between the two writes.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/global_fixture.bash"
commit_sql='COMMIT;'
[ "${CONTROL:-}" = 1 ] && commit_sql=
start_cluster
create_global_fixture
run_on_cells "CREATE TABLE payment(org int NOT NULL, kind text);
  CREATE PROCEDURE add_paid_member() LANGUAGE plpgsql AS \$\$ BEGIN
    INSERT INTO payment VALUES (3, 'procedure'); $commit_sql INSERT INTO member VALUES (1, 3, 7); END \$\$"
register_global_cells
wait_for_replica || exit
stop_mover
run_on_home "INSERT INTO users VALUES (7, 'user@example.com')" || exit
# check_request KIND SQL
check_request() {
  local output row_count
  output=$(psql -XqAt -v VERBOSITY=verbose "$(get_router_dsn 3)" -c "$2" 2>&1) && { echo "the request has succeeded"; exit; }
  echo "$output" | head -1
  row_count=$(run_on_target "SELECT count(*) FROM payment WHERE kind = '$1'") || exit
  [[ $output == *"ERROR:  40001"* ]] || row_count=0
  expect_equal "rows that a $1 has committed although it failed with 40001" 0 "$row_count"
}
check_request procedure "CALL add_paid_member()"
check_request string "BEGIN; INSERT INTO payment VALUES (3, 'string'); $commit_sql INSERT INTO member VALUES (2, 3, 7); COMMIT"
finish_case
