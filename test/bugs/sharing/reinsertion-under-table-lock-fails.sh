#!/bin/bash
# Directly after a write to the global table users, a transaction on the home locks the table, as DDL does, and replaces a row.
# Expected: the transaction commits, since the replica and the mover are healthy. CONTROL=1 leaves out the lock.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/global_fixture.bash"
start_cluster
create_global_fixture
register_global_cells
run_on_home "INSERT INTO users VALUES (1, 'a@example.com'), (2, 'b@example.com')" && wait_for_replica || exit

lock_sql="LOCK TABLE users;"
if [ "${CONTROL:-0}" = 1 ]; then lock_sql=""; fi
# The replicator can read the first write before the lock is taken, so the case has several attempts.
for attempt in 1 2 3 4; do
  run_on_source "BEGIN; UPDATE users SET email = 'b$attempt@example.com' WHERE id = 2; COMMIT;
    BEGIN; $lock_sql SELECT pg_sleep(0.5); DELETE FROM users WHERE id = 1; INSERT INTO users VALUES (1, 'a$attempt@example.com'); COMMIT" \
    >/dev/null 2>>"$work_directory/errors" || break
done
expect_equal "errors of the replacement" "" "$(head -1 "$work_directory/errors")"
finish_case
