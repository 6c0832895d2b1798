#!/usr/bin/env bash
# The target has 90 large and 1,900 small residents, and current statistics. The tenant is below autovacuum's threshold there. One of its
# tables has one chunk, one has several, and one is partitioned. Expected: at the cutover the residents keep their most common values,
# and every column, expression and extended statistics object describes the tenant's rows.
. "$(dirname "$0")/../lib.sh"
start_cluster --pg-setting autovacuum=off; create_fixture
run_on_cells "CREATE TABLE issue(id bigint PRIMARY KEY, org int NOT NULL, state text, title text); CREATE INDEX ON issue(org);
  CREATE INDEX issue_by_state ON issue(upper(state)); CREATE STATISTICS issue_states (mcv) ON org, state FROM issue;
  CREATE TABLE label(id bigint PRIMARY KEY, org int NOT NULL, state text);
  CREATE TABLE event(id bigint PRIMARY KEY, org int NOT NULL, state text) PARTITION BY RANGE (id); CREATE TABLE event_all PARTITION OF event DEFAULT"
run_on_source "INSERT INTO issue SELECT g, 1, 'moved', repeat('x', 1200) FROM generate_series(1, 30000) g; INSERT INTO label SELECT id, org, state FROM issue LIMIT 1000;
  INSERT INTO event TABLE label" ANALYZE 2>/dev/null || exit
run_on_target "INSERT INTO org SELECT generate_series(10, 2009)" "SELECT setseed(0.5)" \
  "INSERT INTO issue SELECT 1000000 + row_number() OVER (ORDER BY random()), org, 'resident', repeat('x', 100)
   FROM generate_series(10, 1999) org, generate_series(1, CASE WHEN org < 100 THEN 5000 ELSE 10 END)" "VACUUM ANALYZE issue" >/dev/null || exit
register_cells
count_pages() {
  run_on_target "EXPLAIN (ANALYZE, BUFFERS, FORMAT JSON) SELECT * FROM issue WHERE org = 1500 ORDER BY id DESC LIMIT 20" |
    "$PYTHON" -c 'import json, sys; plan = json.load(sys.stdin)[0]["Plan"]; print(plan["Shared Hit Blocks"] + plan["Shared Read Blocks"])'
}
page_count_before=$(count_pages)
start_ready_move --unthrottled; run_cutover
page_count_after=$(count_pages)
((page_count_after <= 10 * page_count_before)) || record_failure "pages of a resident's query: $page_count_before before the move and $page_count_after after it"
expect_equal "relations with statistics of the tenant's state" "event event_all issue issue_by_state issue_states label" "$(run_sql "$CELL_2_DSN" "
  SELECT tablename FROM pg_stats WHERE schemaname = 'public' AND most_common_vals::text ILIKE '%moved%'
  UNION SELECT statistics_name FROM pg_stats_ext WHERE most_common_vals::text LIKE '%moved%' ORDER BY 1" | xargs)"
finish_case
