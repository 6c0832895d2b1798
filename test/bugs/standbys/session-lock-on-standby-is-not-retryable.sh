#!/usr/bin/env bash
# With standby reads, a READ ONLY transaction reads, and then takes a session advisory lock.
# Expected: success, or 40001 and a successful retry, as docs/router.md says of a statement that can take an advisory lock.
# CONTROL=1 takes a transaction-level lock.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
lock_function=pg_try_advisory_lock
is_control && lock_function=pg_try_advisory_xact_lock
begin_on_standby() { [ "$(run_in_session client "BEGIN READ ONLY; SELECT pg_is_in_recovery()")" = t ] || { run_in_session client ROLLBACK; false; }; }
start_cluster --standbys 1
create_fixture
register_cells
open_session client "$(get_router_dsn 1)"
run_in_session client "SET cellshift.standby_reads = on" || exit
wait_until 60 begin_on_standby || exit
result=$(run_in_session client "SELECT $lock_function(7); COMMIT")
expect_match "first attempt" '^(t|ERROR:  40001)$' "$result"
expect_equal "retry" t "$(run_in_session client "BEGIN READ ONLY; SELECT FROM proj WHERE false; SELECT $lock_function(7); COMMIT")"
close_session client
finish_case
