#!/bin/bash
# A change data capture consumer reads the replica, and skips the changes that have a replication origin. The application
# inserts and updates one global row on the home. Expected: the consumer sees none of that on the replica.
# CONTROL=1 moves a tenant to the replica instead of writing the global row.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/global_fixture.bash"
start_cluster
create_global_fixture ", UNIQUE (email)"
register_global_cells
run_sql "$CELL_2_DSN" "SELECT FROM pg_create_logical_replication_slot('consumer', 'test_decoding')" >/dev/null || exit

if [ "${CONTROL:-0}" = 1 ]; then start_ready_move; else
  run_on_home "INSERT INTO users VALUES (1, 'a@example.com')" && wait_for_replica && run_on_home "UPDATE users SET email = 'b@example.com'" || exit
fi
wait_for_replica || exit
expect_equal "changes that the consumer sees on the replica" "" \
  "$(run_sql "$CELL_2_DSN" "SELECT data FROM pg_logical_slot_get_changes('consumer', NULL, NULL, 'only-local', 'on') WHERE data LIKE 'table public.%'")"
finish_case
