#!/usr/bin/env bash
# On the target, a session holds the lock that the ANALYZE of one table needs, and another table has an index whose expression fails in an ANALYZE.
# Expected: the cutover waits for the lock and says so, both tables' columns get statistics, and the status names the failing table.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
start_cluster --pg-setting autovacuum=off; create_fixture
run_on_cells "CREATE TABLE issue(id bigint PRIMARY KEY, org int NOT NULL, state text); CREATE TABLE label(LIKE issue INCLUDING ALL);
  CREATE FUNCTION fold_state(state text) RETURNS text IMMUTABLE LANGUAGE plpgsql AS
    'BEGIN IF current_query() LIKE ''ANALYZE%'' THEN RAISE ''no analysis''; END IF; RETURN state; END';
  CREATE INDEX ON label(fold_state(state))"
run_on_source "INSERT INTO issue SELECT g, 1, 'moved' FROM generate_series(1, 1000) g; INSERT INTO label TABLE issue" || exit
register_cells
open_session locker "$CELL_2_APP_DSN"
# The lock comes before the transaction has an ID or a snapshot, so nothing else waits for it.
run_in_session locker "BEGIN; LOCK issue IN SHARE UPDATE EXCLUSIVE MODE" >/dev/null
start_ready_move
cellshift move cutover 1 --no-wait >/dev/null || exit
wait_until 30 is_waiting_for 'analysis of public.issue' || record_failure "the cutover does not wait for the analysis"
run_in_session locker COMMIT >/dev/null
require_phase moved
expect_equal "tables with statistics of the tenant's state" "issue label" "$(run_sql "$CELL_2_DSN" "
  SELECT tablename FROM pg_stats WHERE schemaname = 'public' AND most_common_vals::text LIKE '%moved%' ORDER BY 1" | xargs)"
expect_match "warning" '^[^(]*public.label \(ERROR: no analysis' "$(cellshift move status 1 | grep -i 'statistics')"
finish_case
