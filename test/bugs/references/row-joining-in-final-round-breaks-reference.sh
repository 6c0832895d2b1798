#!/usr/bin/env bash
# A row of tenant 2 has a foreign key to tenant 2's project 3. A short transaction transfers that project to tenant 1, and commits while the freeze waits for it.
# Expected: no cutover follows the transfer. Control: the transfer precedes the request for the cutover.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
start_cluster
create_fixture
run_on_cells "CREATE TABLE fork(id bigint PRIMARY KEY, org int NOT NULL, upstream bigint REFERENCES proj); CREATE INDEX ON fork(upstream)"
run_on_source "INSERT INTO fork VALUES (1, 2, 3)" || exit
register_cells
start_ready_move
if is_control; then run_on_router "UPDATE proj SET org = 1 WHERE id = 3" || exit; fi
# Each iteration holds the tenant's lock for about 10 ms. The one for which a freeze waits makes the transfer.
# A freeze that arrives between two iterations waits for none, so three writers overlap.
writer_indexes=(1 2 3); is_control && writer_indexes=()
for index in "${writer_indexes[@]}"; do
  open_session "writer_$index" "$CELL_1_APP_DSN"
  send_to_session "writer_$index" "DO \$\$ BEGIN WHILE (SELECT org <> 1 FROM proj WHERE id = 3) LOOP
    INSERT INTO proj(id, org) VALUES (100 + $index, 1); PERFORM pg_sleep(0.008 + 0.001 * $index);
    IF EXISTS (SELECT FROM pg_locks WHERE locktype = 'advisory' AND mode = 'ExclusiveLock' AND NOT granted) THEN
      UPDATE proj SET org = 1 WHERE id = 3 AND org <> 1; RETURN;
    END IF;
    ROLLBACK;
  END LOOP; END \$\$"
done
request_lasting_cutover 1 30s >/dev/null 2>&1
for index in "${writer_indexes[@]}"; do errors+=$(read_from_session "writer_$index" 5); done
[ "$(run_on_source "SELECT org FROM proj WHERE id = 3")" = 1 ] || { echo "the transfer has not committed: ${errors:-}"; exit; }
echo "phase $(get_move_field phase): $(get_move_field waiting_for)"
expect_equal "owner of tenant 1" cell-1 "$(get_owner_cell)"
finish_case
