#!/usr/bin/env bash
# cell-1 fails over while the controller is suspended. A tenant writes a shared row through a router, as the first or the second request of a transaction.
# Expected (docs/recovery.md, "A restored cell"): the write waits for the confirmation, and fails only at its timeout, as on an unavailable cell.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
start_cluster --standbys 1
create_fixture
run_on_cells "CREATE TABLE account(id bigint PRIMARY KEY, n int); CREATE TABLE member(id bigint PRIMARY KEY, org int NOT NULL, account bigint REFERENCES account)"
run_on_source "INSERT INTO account VALUES (1, 0), (2, 0); INSERT INTO member VALUES (1, 2, 1), (2, 1, 2), (3, 2, 2)" || exit
register_cells 'public.account: {kind: shared, unreferenced: stay}'
router_dsn=$(get_router_dsn 2) promoted_dsn=$(get_server_dsn "$CELL_1_DSN" 2)
wait_until 60 has_result "$router_dsn" "SELECT count(*) FROM account" 2 && wait_until 60 has_result "$promoted_dsn" "SELECT count(*) FROM cellshift.confirmed_server" 1 || exit
pause_node controller-1
cellshift local promote cell-1 --dir "$cluster_directory" >/dev/null && wait_until 60 has_result "$router_dsn" "SELECT pg_is_in_recovery()" f || exit

try_sql "$router_dsn" "UPDATE account SET n = n + 1 WHERE id = 1" >"$work_directory/first_request" &
first_request_pid=$!
session_name=writer
open_session "$session_name" "$router_dsn"
start_transaction() {
  expect_equal "locking read" 0 "$(run_in_session "$session_name" "BEGIN; SELECT n FROM account WHERE id = 2 FOR UPDATE")"
  send_to_session "$session_name" "UPDATE account SET n = n + 1 WHERE id = 2 RETURNING n"
}
is_writer_waiting() { has_result "$promoted_dsn" "SELECT count(*) FROM pg_stat_activity WHERE wait_event = 'PgSleep' AND query LIKE '%id = 2 RETURNING n%'" 1; }
start_transaction
expect_equal "second request without a confirmation" "ERROR:  57P03" "$(read_from_session "$session_name")"
wait "$first_request_pid"
expect_equal "first request without a confirmation" "ERROR:  57P03" "$(<"$work_directory/first_request")"
run_in_session "$session_name" ROLLBACK

# The router has no admission of tenant 1 yet, so this transaction begins with the full check, which assigns cellshift.max_wait_ms = 0.
session_name=new_writer
open_session "$session_name" "$(get_router_dsn 1)"
# The case confirms the server itself, since a resumed controller can need longer than the write's timeout.
start_transaction
wait_until 30 is_writer_waiting || record_failure "the second request does not wait for the confirmation"
run_sql "$promoted_dsn" "SELECT cellshift.confirm_server()" >/dev/null || exit
expect_equal "second request with a delayed confirmation" 1 "$(read_from_session "$session_name")"
run_in_session "$session_name" COMMIT
expect_equal "committed writes" "0,1" "$(run_sql "$router_dsn" "SELECT string_agg(n::text, ',' ORDER BY id) FROM account")"
finish_case
