#!/usr/bin/env bash
# A superuser loads rows with pg_restore --disable-triggers, without the entries that would set their sequences back. The tables have different owners, and one is partitioned.
# Expected: the load succeeds without a warning, and later inserts get IDs of the cell's share.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
start_cluster
create_fixture
run_on_cells "CREATE TABLE ticket(id bigserial PRIMARY KEY, org int NOT NULL);
  CREATE TABLE event(id bigserial PRIMARY KEY, org int NOT NULL) PARTITION BY HASH (id); CREATE TABLE event_0 PARTITION OF event FOR VALUES WITH (MODULUS 1, REMAINDER 0)"
run_as_admin_on_cells "CREATE TABLE label(id bigserial PRIMARY KEY, org int NOT NULL)"
tables=(ticket event label)
for table in "${tables[@]}"; do run_sql "$CELL_1_DSN" "INSERT INTO $table(org) VALUES (2)" || exit; done
pg_dump -Fc --data-only -t 'ticket*' -t 'event*' -t 'label*' -f "$work_directory/dump" "$CELL_1_DSN" || exit
run_sql "$CELL_1_DSN" "TRUNCATE ticket, event, label" || exit
register_cells 2>/dev/null
expect_match "messages of a complete pg_restore" "out of bounds for sequence" "$(pg_restore --data-only --disable-triggers -1 -d "$CELL_1_DSN" "$work_directory/dump" 2>&1)"
pg_restore --list "$work_directory/dump" | grep -v 'SEQUENCE SET' >"$work_directory/entries"
expect_equal "messages of pg_restore" "" "$(pg_restore --use-list "$work_directory/entries" --data-only --disable-triggers -1 -d "$CELL_1_DSN" "$work_directory/dump" 2>&1)"
for table in "${tables[@]}"; do
  expect_equal "new ID of $table is in a share" t "$(run_sql "$CELL_1_DSN" "INSERT INTO $table(org) VALUES (2) RETURNING id > 2 ^ 33")"
done
finish_case
