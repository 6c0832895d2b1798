#!/usr/bin/env bash
# Two indexes use a function that depends on TimeZone. Every session has the server's default, so all entries are those of the table's owner.
# Expected: the tenant moves. CONTROL=1 omits the second index.
. "$(dirname "$0")/../lib.sh"
start_cluster
create_fixture
run_on_cells "CREATE TABLE event(id int PRIMARY KEY, org int NOT NULL, created_at timestamptz);
  CREATE FUNCTION get_day(timestamptz) RETURNS date IMMUTABLE LANGUAGE sql AS 'SELECT \$1::date'"
run_on_source "INSERT INTO event SELECT n, 1 + n % 2, timestamptz '2027-01-09 08:37+00' - n * interval '7 min' FROM generate_series(1, 5000) n; ANALYZE event" || exit
run_on_cells "CREATE INDEX ON event(get_day(created_at), org)"
[ "${CONTROL:-0}" = 1 ] || run_on_cells "CREATE INDEX ON event(org, get_day(created_at))"
register_cells
start_ready_move
run_cutover
finish_case
