#!/usr/bin/env bash
# An index's function reads a custom parameter. The table's first rows commit while the cutover's freeze waits for them, after every gate.
# Expected: the cutover waits, or an index scan finds the row after it. Control: the tables' owner has the same value of the parameter.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
start_cluster
create_fixture
run_on_cells "CREATE FUNCTION get_label(text) RETURNS text LANGUAGE plpgsql IMMUTABLE AS \$\$BEGIN RETURN current_setting('app.region', true) || \$1; END\$\$;
  CREATE TABLE event(id bigint PRIMARY KEY, org int NOT NULL, title text); CREATE INDEX ON event(get_label(title))"
is_control && run_as_admin_on_cells "ALTER ROLE app SET app.region = eu"
register_cells
start_ready_move
# run_writer ID repeats a write transaction, and inserts the event ID in the one for which the freeze waits.
# The advisory lock 1 admits one writer at a time to the interval between its last check and its next UPDATE, so the freeze meets another writer.
run_writer() {
  run_on_source "SET app.region = eu" "DO \$\$ DECLARE is_blocking boolean := false; deadline timestamptz := now() + interval '90 s'; BEGIN
    WHILE NOT is_blocking AND now() < deadline LOOP
      UPDATE proj SET n = n + 1 WHERE id = $1;
      PERFORM pg_advisory_unlock_all();
      LOOP
        PERFORM pg_sleep(0.01);
        is_blocking := EXISTS (SELECT FROM pg_locks WHERE NOT granted AND locktype = 'advisory' AND pg_backend_pid() = ANY (pg_blocking_pids(pid)));
        EXIT WHEN is_blocking OR pg_try_advisory_lock(1);
      END LOOP;
      IF is_blocking THEN INSERT INTO event VALUES ($1, 1, '-late'); ELSE SET LOCAL synchronous_commit = off; END IF;
      COMMIT;
    END LOOP;
  END \$\$" 2>/dev/null
}
run_on_source "INSERT INTO proj(id, org) VALUES (4, 1)" || exit
for writer_id in 1 2 4; do run_writer $writer_id & done
wait_until 30 has_result "$CELL_1_DSN" "SELECT min(n) > 0 FROM proj WHERE org = 1" t || exit
request_cutover
wait
expected_count=$(run_on_router "SELECT count(*) FROM event") || exit
echo "rows that the writers have inserted: $expected_count"
((expected_count > 0)) || exit
is_moved_or_waiting() { [ "$(get_owner_cell)" = cell-2 ] || is_waiting_for 'depends on app.region'; }
wait_until 90 is_moved_or_waiting || exit
expect_equal "events with the label" "$expected_count" "$(run_on_router "SET app.region = eu" "SET enable_seqscan = off" "SELECT count(*) FROM event WHERE get_label(title) = 'eu-late'")"
finish_case
