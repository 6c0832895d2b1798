#!/bin/bash
# A short transaction of tenant 3 references user 1 and then the new user 2. In between, the home changes the address of user 1 and inserts
# user 2. The replicator waits for the transaction's lock, and the transaction for the replicator. Expected: that does not fail tenant 4's
# reference to the acknowledged user 2, nor delay it by seconds. CONTROL=1 omits the change of the address.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/global_fixture.bash"
start_cluster
create_global_fixture ", UNIQUE (email)"
run_on_target "INSERT INTO org VALUES (4)" || exit
register_global_cells
run_on_home "INSERT INTO users VALUES (1, 'a@example.com')" && wait_for_replica || exit

update="UPDATE users SET email = 'changed@example.com' WHERE id = 1"; [ "${CONTROL:-0}" = 1 ] && update=""
export HOME_SQL="$update; INSERT INTO users VALUES (2, 'b@example.com')" MARKER=$work_directory/inserted CELL_1_APP_DSN
run_as_tenant 3 BEGIN "INSERT INTO member VALUES (1, 3, 1)" '\! psql -Xq "$CELL_1_APP_DSN" -c "$HOME_SQL" && touch "$MARKER"' "INSERT INTO member VALUES (2, 3, 2)" COMMIT &
transaction_pid=$!
wait_until 10 test -e "$MARKER" || exit
expect_equal "reference of tenant 4 within 3 s" "" "$(run_as_tenant 4 "SET statement_timeout = '3s'" "INSERT INTO member VALUES (3, 4, 2)" 2>&1 | head -1)"
wait $transaction_pid
finish_case
