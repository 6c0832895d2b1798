#!/usr/bin/env bash
# An append-only table has ascending keys, and a BRIN index on its timestamp.
# Expected: after a move with several streams, a query of one hour reads at most three times as many pages.
. "$(dirname "$0")/../lib.sh"
key=${KEY_EXPRESSION:-g}
start_cluster; create_fixture
run_on_cells "CREATE TABLE event(id bigint PRIMARY KEY, org int NOT NULL, created_at timestamptz NOT NULL, body text);
  CREATE INDEX ON event(org); CREATE INDEX event_by_time ON event USING brin(created_at) WITH (pages_per_range = 32)"
run_on_source "INSERT INTO event SELECT $key, 1, '2030-01-01'::timestamptz + g * interval '10 s', repeat('x', 200) FROM generate_series(1, 400000) g" "VACUUM ANALYZE event" || exit
register_cells
count_pages() {
  run_on_router "EXPLAIN (ANALYZE, BUFFERS, FORMAT JSON) SELECT sum(length(body)) FROM event WHERE org = 1 AND created_at BETWEEN '2030-01-20 10:00' AND '2030-01-20 11:00'" |
    "$PYTHON" -c 'import json, sys; plan = json.load(sys.stdin)[0]["Plan"]; print(plan["Shared Hit Blocks"] + plan["Shared Read Blocks"])'
}
page_count_before=$(count_pages)
start_move --unthrottled --max-streams 4; require_phase ready 180s; run_cutover
page_count_after=$(count_pages)
echo "pages: $page_count_before on the source, $page_count_after on the target"
((page_count_after <= 3 * page_count_before)) || record_failure "pages of the query: $page_count_after instead of $page_count_before"
finish_case
