#!/usr/bin/env bash
# A session whose default isolation level is SERIALIZABLE must keep working through a router. With standby reads, its read must
# fall back to the primary, also on a cell that has a function with set_config. With READ ONLY DEFERRABLE, its SET must
# succeed while another SERIALIZABLE transaction is open. No tenant moves. CONTROL=1 makes the default REPEATABLE READ.
. "$(dirname "$0")/../lib.sh"
isolation_level=SERIALIZABLE; [ -z "${CONTROL:-}" ] || isolation_level="REPEATABLE READ"
start_cluster --standbys 1; create_fixture
run_on_cells "CREATE FUNCTION set_user(name text) RETURNS text LANGUAGE sql AS \$\$SELECT set_config('app.user', name, false)\$\$"
register_cells
for _ in {1..100}; do
  [ "$(run_on_router "SET cellshift.standby_reads = on" "SELECT pg_is_in_recovery()")" = t ] && has_standby=true && break
  sleep 0.1
done
[ -n "${has_standby:-}" ] || exit
set_default="SET SESSION CHARACTERISTICS AS TRANSACTION ISOLATION LEVEL $isolation_level"
expect_equal "read with standby reads" a "$(run_on_router "SET cellshift.standby_reads = on" "$set_default" "SELECT path FROM proj WHERE id = 1" 2>&1 | head -2)"

run_on_source "BEGIN ISOLATION LEVEL SERIALIZABLE" "UPDATE proj SET n = 1 WHERE id = 3" "SELECT pg_sleep(8)" COMMIT >/dev/null 2>&1 &
until [ "$(run_sql "$CELL_1_DSN" "SELECT count(*) FROM pg_stat_activity WHERE usename = 'app' AND wait_event = 'PgSleep'")" = 1 ]; do sleep 0.05; done
expect_equal "read with DEFERRABLE" a "$(run_on_router "$set_default, READ ONLY, DEFERRABLE" "SELECT path FROM proj WHERE id = 1" 2>&1 | head -2)"
finish_case
