#!/usr/bin/env bash
# A cell has a view that calls a function which reads pg_stat_activity. No client reads that view, and no tenant moves.
# Expected: reads of other tables still use the standby. CONTROL=1 omits the view.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
start_cluster --standbys 1
create_fixture
run_on_cells "CREATE FUNCTION count_sessions() RETURNS bigint STABLE LANGUAGE sql AS 'SELECT count(*) FROM pg_stat_activity'"
is_control || run_on_cells "CREATE VIEW monitoring AS SELECT count_sessions()"
register_cells
dsn="$(get_router_dsn 1)&options=-c%20cellshift.standby_reads%3Don"
# A read uses the primary while the standby lags.
read_on_standby() { result=$(try_sql "$dsn" "SELECT pg_is_in_recovery() FROM proj WHERE id = 1 /* pg_stat_page */"); [ "$result" = t ]; }
wait_until 30 read_on_standby
expect_equal "read of proj runs on the standby" t "$result"
is_control || expect_equal "read of the view runs on the standby" f "$(try_sql "$dsn" "SELECT pg_is_in_recovery() FROM monitoring")"
finish_case
