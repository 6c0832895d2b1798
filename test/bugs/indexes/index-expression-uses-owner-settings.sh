#!/usr/bin/env bash
# An index has an IMMUTABLE function that converts a timestamp to a date, and every client connects with TimeZone=Asia/Tokyo.
# Expected: the move is refused, or an index scan finds the same row after the cutover. Control: the tables' owner has that time zone too.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
start_cluster
create_fixture
run_on_cells "CREATE FUNCTION get_day(timestamptz) RETURNS date LANGUAGE plpgsql IMMUTABLE AS 'BEGIN RETURN \$1::date; END';
  CREATE TABLE event(id bigint PRIMARY KEY, org int NOT NULL, created_at timestamptz); CREATE INDEX ON event(get_day(created_at))"
is_control && run_as_admin_on_cells "ALTER ROLE app SET TimeZone = 'Asia/Tokyo'"
register_cells
dsn="$(get_router_dsn 1)&options=-c%20TimeZone%3DAsia/Tokyo"
run_sql "$dsn" "INSERT INTO event SELECT id, 1, timestamptz '2030-01-01 20:00+00' + id * interval '48 hours' FROM generate_series(0, 5000) id" "ANALYZE event" || exit
query="SELECT count(*) FROM event WHERE get_day(created_at) = '2030-01-02'"
expect_equal "events of the day before the move" 1 "$(run_sql "$dsn" "$query")"
start_move_or_accept_refusal
run_cutover_or_accept_refusal
expect_equal "events of the day after the move" 1 "$(run_sql "$dsn" "$query")"
finish_case
