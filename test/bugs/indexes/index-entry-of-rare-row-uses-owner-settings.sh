#!/usr/bin/env bash
# An index's function depends on TimeZone only for rows with a timestamp. One row of a large table has one, and a client in Asia/Tokyo has written it.
# Expected: the cutover waits until the function has that setting, and an index scan then finds the row. Control: the tables' owner has that time zone too.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
start_cluster
create_fixture
run_on_cells "CREATE FUNCTION get_day(timestamptz) RETURNS date LANGUAGE plpgsql IMMUTABLE AS 'BEGIN RETURN \$1::date; END';
  CREATE TABLE holiday(id int PRIMARY KEY, starts_at timestamptz); CREATE INDEX ON holiday(get_day(starts_at));
  CREATE TABLE event(id bigint PRIMARY KEY, org int NOT NULL, closed_at timestamptz, holiday int REFERENCES holiday) PARTITION BY RANGE (id);
  CREATE TABLE event_old PARTITION OF event FOR VALUES FROM (1) TO (50000); CREATE TABLE event_new PARTITION OF event DEFAULT;
  CREATE INDEX event_day ON event(get_day(closed_at))"
is_control && run_as_admin_on_cells "ALTER ROLE app SET TimeZone = 'Asia/Tokyo'"
run_on_source "INSERT INTO holiday VALUES (1, '2030-01-01 20:00+00'); INSERT INTO event SELECT id, 1, NULL, 1 FROM generate_series(1, 20000) id; ANALYZE event" || exit
register_cells 'public.holiday: {kind: shared, immutable: true}'
dsn="$(get_router_dsn 1)&options=-c%20TimeZone%3DAsia/Tokyo%20-c%20enable_seqscan%3Doff"
run_sql "$dsn" "INSERT INTO event VALUES (50000, 1, '2030-01-01 20:00+00')" || exit
query="SELECT count(*) FROM event WHERE get_day(closed_at) = '2030-01-02'"
start_ready_move
request_cutover
is_moved_or_waiting() { [ "$(get_owner_cell)" = cell-2 ] || is_waiting_for 'depends on TimeZone'; }
wait_until 90 is_moved_or_waiting || exit
expect_equal "events of the day" 1 "$(run_sql "$dsn" "$query")"
run_on_cells "ALTER FUNCTION get_day SET TimeZone = 'Asia/Tokyo'"
run_on_cells "REINDEX INDEX event_day"
run_on_cells "REINDEX TABLE holiday"
require_phase moved 90s
expect_equal "events of the day after the remedy" 1 "$(run_sql "$dsn" "$query")"
finish_case
