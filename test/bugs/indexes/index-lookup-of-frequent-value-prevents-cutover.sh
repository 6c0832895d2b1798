#!/usr/bin/env bash
# An index's function reads a parameter of the database, which every session shares. Tenant 1 has 100 rows, and updates one of them.
# Its neighbour has 600,000 rows with the same index value, too many to read in a pause.
# Expected: the status names the remedy, after which the cutover succeeds. CONTROL=1 gives the neighbour's rows another value.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
start_cluster
create_fixture
run_as_admin_on_cells "ALTER DATABASE app SET app.period_days = 30"
run_on_cells "CREATE FUNCTION get_period(day int) RETURNS int LANGUAGE plpgsql IMMUTABLE PARALLEL SAFE AS \$\$BEGIN RETURN day / current_setting('app.period_days')::int; END\$\$;
  CREATE TABLE event(id int NOT NULL, org int NOT NULL, day int, n int DEFAULT 0)"
neighbour_day=1
! is_control || neighbour_day=100
run_on_source "INSERT INTO event SELECT generate_series(1, 100), 1, 1" "INSERT INTO event SELECT generate_series(1, 600000), 2, $neighbour_day" || exit
run_on_cells "ALTER TABLE event ADD PRIMARY KEY (org, id); CREATE INDEX ON event(get_period(day)); ANALYZE event"
register_cells
start_ready_move
start_writer "UPDATE event SET n = n + 1 WHERE org = 1 AND id = 1"
request_cutover
is_moved_or_waiting() { [ "$(get_owner_cell)" = cell-2 ] || is_waiting_for 'ALTER FUNCTION ... SET app.period_days'; }
wait_until 90 is_moved_or_waiting || record_failure "the remedy: got $(get_move_field waiting_for)"
echo "owner before the remedy: $(get_owner_cell)"
run_as_admin_on_cells "ALTER FUNCTION public.get_period SET app.period_days = 30"
require_phase moved 90s
stop_writer
finish_case
