#!/usr/bin/env bash
# A routed client with cellshift.standby_reads=on prepares a transaction and fills an unlogged table, and another client holds an advisory lock. No tenant moves.
# Expected: its reads return what they return on the primary. CONTROL=1 omits the option.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
start_cluster --standbys 1 --pg-setting max_prepared_transactions=2
create_fixture
run_on_cells "CREATE UNLOGGED TABLE counter(id int PRIMARY KEY, org int NOT NULL);
  CREATE FUNCTION count_counters() RETURNS bigint STABLE LANGUAGE plpgsql AS 'BEGIN RETURN (SELECT count(*) FROM counter); EXCEPTION WHEN OTHERS THEN RETURN 0; END'"
register_cells
dsn=$(get_router_dsn 1)
open_session holder "$dsn"
run_in_session holder "SELECT FROM pg_advisory_lock(7)"
is_control || dsn+="&options=-c%20cellshift.standby_reads%3Don"
run_sql "$dsn" "INSERT INTO counter VALUES (1, 1)" BEGIN "UPDATE proj SET n = 1 WHERE id = 1" "PREPARE TRANSACTION 'payment'" || exit
is_control || wait_until 20 has_result "$dsn" "SELECT pg_is_in_recovery()" t || exit
# JDBC's XAResource.recover and psycopg's tpc_recover read this view.
expect_equal "prepared transactions" payment "$(try_sql "$dsn" "SELECT gid FROM pg_prepared_xacts")"
expect_equal "holders of the advisory lock" 1 "$(try_sql "$dsn" "SELECT count(*) FROM pg_locks WHERE locktype = 'advisory' AND objid = 7")"
expect_equal "result of the function with a handler" 1 "$(try_sql "$dsn" "BEGIN READ ONLY" "SELECT count_counters()" COMMIT)"
finish_case
