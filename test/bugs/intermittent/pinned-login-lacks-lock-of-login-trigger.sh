#!/usr/bin/env bash
# A login trigger that takes a shared advisory lock is created while a client is connected. That client runs a query, and then a new client logs in.
# Expected: the new client holds the lock, as on a direct connection. No tenant moves.
# Requires PostgreSQL 17. CONTROL=1 omits the earlier client's query.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
start_cluster; create_fixture; register_cells
start_extra_router --pool-size 1 --min-pool-size 1
open_session earlier "$(get_router_dsn 1)"
run_as_admin_on_cells "CREATE FUNCTION lock_session() RETURNS event_trigger LANGUAGE plpgsql AS
  \$\$BEGIN IF session_user = 'app' THEN PERFORM pg_advisory_lock_shared(42); END IF; END\$\$" "CREATE EVENT TRIGGER lock_session ON login EXECUTE FUNCTION lock_session()"
sleep 6 # A new trigger applies within 3 s.
is_control || run_in_session earlier "SELECT count(*) FROM proj" >/dev/null || exit
lock_sql="SELECT count(*) FROM pg_locks WHERE locktype = 'advisory' AND objid = 42 AND pid = pg_backend_pid()"
expect_equal "locks of a direct connection" 1 "$(try_sql "$CELL_1_APP_DSN" "$lock_sql")"
expect_equal "locks of a routed connection" 1 "$(try_sql "$(get_router_dsn 1)" "$lock_sql")"
close_session earlier
finish_case
