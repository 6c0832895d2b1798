#!/bin/bash
# The global table users has a unique generated column, lower(email). One transaction on the home exchanges two users' addresses.
# Expected: the replica receives both changes and continues. CONTROL=1 uses a unique index on the expression instead.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/global_fixture.bash"
start_cluster
create_global_fixture ", lower_email text GENERATED ALWAYS AS (lower(email)) STORED"
indexed=lower_email; [ "${CONTROL:-0}" = 1 ] && indexed="lower(email)"
run_on_cells "CREATE UNIQUE INDEX ON users ($indexed)"
register_global_cells
run_on_home "INSERT INTO users VALUES (1, 'a@example.com'), (2, 'b@example.com')" && wait_for_replica || exit

run_on_home "BEGIN; UPDATE users SET email = 'unused' WHERE id = 1; UPDATE users SET email = 'a@example.com' WHERE id = 2;
  UPDATE users SET email = 'b@example.com' WHERE id = 1; COMMIT" || exit
expect_working_replica
expect_equal "address of user 1 on the replica" b@example.com "$(run_as_tenant 3 "SELECT email FROM users WHERE id = 1")"
finish_case
