#!/usr/bin/env bash
# A consumer reads both cells with pgoutput, and skips each transaction whose Origin message starts with cellshift_, as docs/coexistence.md prescribes.
# The application inserts one global row on the home. Expected: the consumer sees one insertion.
# CONTROL=1 inserts a tenant's row instead, and moves the tenant.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
. "$(dirname "$0")/../support/global_fixture.bash"
start_cluster
create_global_fixture
run_as_admin_on_cells "CREATE PUBLICATION events FOR TABLE users, proj" "SELECT FROM pg_create_logical_replication_slot('events', 'pgoutput')"
register_global_cells
if is_control; then
  run_on_router "INSERT INTO proj(id, org) VALUES (9, 1)" || exit
  start_ready_move; run_cutover
else
  run_on_home "INSERT INTO users VALUES (1, 'a@example.com')" || exit
fi
wait_for_replica || exit
sleep 1
# count_insertions DSN. The first byte of a message is its type, and the name in an Origin message follows an LSN.
count_insertions() {
  run_sql "$1" "WITH message AS (SELECT xid::text, data FROM pg_logical_slot_get_binary_changes('events', NULL, NULL, 'proto_version', '1', 'publication_names', 'events'))
    SELECT count(*) FROM message WHERE substr(data, 1, 1) = 'I' AND xid NOT IN (SELECT xid FROM message WHERE substr(data, 1, 1) = 'O' AND substr(data, 10, 10) = 'cellshift_')"
}
expect_equal "insertions from cell-1 and cell-2" "1 0" "$(count_insertions "$CELL_1_DSN") $(count_insertions "$CELL_2_DSN")"
finish_case
