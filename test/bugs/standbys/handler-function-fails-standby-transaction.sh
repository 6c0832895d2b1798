#!/usr/bin/env bash
# A cell has a function with an exception handler, and no unlogged table of the application. No tenant moves.
# Expected: a READ ONLY transaction on a standby can call it. CONTROL=1 omits the handler.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
start_cluster --standbys 1
create_fixture
handler='EXCEPTION WHEN OTHERS THEN RETURN NULL;'; is_control && handler=
run_on_cells "CREATE FUNCTION parse_integer(t text) RETURNS int STABLE LANGUAGE plpgsql AS 'BEGIN RETURN t::int; $handler END'"
register_cells
dsn="$(get_router_dsn 1)&options=-c%20cellshift.standby_reads%3Don"
# A transaction uses the primary while the standby lags.
run_on_standby() { result=$(try_sql "$dsn" "BEGIN READ ONLY" "SELECT pg_is_in_recovery()" "SELECT parse_integer('2')" COMMIT | xargs); [ "$result" = "t 2" ]; }
wait_until 30 run_on_standby
expect_equal "read-only transaction" "t 2" "$result"
finish_case
