#!/bin/bash
# A migration widens two serial keys in one transaction, with other work between them.
# Expected: it commits. CONTROL=1 stops the controller, which polls the sequences.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
start_cluster
create_fixture
run_on_cells "CREATE TABLE issue(id serial PRIMARY KEY, org int NOT NULL); CREATE TABLE label(id serial PRIMARY KEY, org int NOT NULL)"
register_cells
is_control && stop_node controller-1 KILL
open_session migration "$CELL_1_APP_DSN"
for table_pair in label:issue issue:label; do
  run_in_session migration "BEGIN; ALTER SEQUENCE ${table_pair%:*}_id_seq AS bigint"
  wait_until 5 has_result "$CELL_1_DSN" "SELECT count(*) > 0 FROM pg_locks WHERE NOT granted" t
  sleep 3 # Longer than deadlock_timeout, and than the lock_timeout of the survey.
  expect_equal "migration of $table_pair" "" "$(run_in_session migration "ALTER SEQUENCE ${table_pair#*:}_id_seq AS bigint; COMMIT")"
done
finish_case
