#!/usr/bin/env bash
# A READ COMMITTED call of a function of tenant 1 starts before the cutover, and reads a global row after the flip, while the target's replica lags.
# Expected: that request fails, or the client's next read is not older. Control: the replica does not lag.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
start_cluster
create_fixture
run_on_cells "CREATE TABLE account(id bigint PRIMARY KEY, version int)"
run_on_cells 'CREATE FUNCTION read_version() RETURNS int LANGUAGE plpgsql AS $$ BEGIN PERFORM pg_advisory_xact_lock(7); RETURN (SELECT version FROM account); END $$'
run_on_source "INSERT INTO account VALUES (7, 1)" || exit
register_cells 'public.account: global' $'\nglobal_home: cell-1'
start_ready_move
open_session reader "$(get_router_dsn 1)"
open_session holder "$CELL_1_APP_DSN"
run_in_session holder 'SELECT pg_advisory_lock(7)' >/dev/null
send_to_session reader 'SELECT read_version()'
sleep 1
run_cutover
is_control || stop_node mover-1 KILL
run_on_source "UPDATE account SET version = 2" || exit
run_in_session holder 'SELECT pg_advisory_unlock(7)' >/dev/null
first_version=$(read_from_session reader | xargs)
echo "first read: $first_version"
if [ "$first_version" = 2 ]; then expect_match "second read" '^(2|ERROR.*)$' "$(run_in_session reader "SELECT version FROM account")"; fi
finish_case
