#!/usr/bin/env bash
# A migration runs TRUNCATE ... CASCADE on a referenced global table, which the home always refuses. The operator ends the migration.
# Expected: the users remain, and so does the member on the replica. CONTROL=1 uses DELETE, which the replica refuses.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
. "$(dirname "$0")/../support/global_fixture.bash"
start_cluster
create_global_fixture
run_on_source "INSERT INTO users VALUES (1, 'user@example.com')" || exit
register_global_cells
wait_for_replica && run_as_tenant 3 "INSERT INTO member VALUES (3, 3, 1)" && run_as_tenant 1 "INSERT INTO member VALUES (1, 1, 1)" || exit
statement="TRUNCATE users CASCADE"; is_control && statement="DELETE FROM users"
run_migration psql -Xq -v ON_ERROR_STOP=1 -c "$statement" </dev/null && exit
cellshift migrate --end && wait_for_replica || exit
expect_equal "users and members on the home" "1|1" "$(run_as_tenant 1 "SELECT (SELECT count(*) FROM users), count(*) FROM member WHERE org = 1")"
expect_equal "users and members on the replica" "1|1" "$(run_as_tenant 3 "SELECT (SELECT count(*) FROM users), count(*) FROM member WHERE org = 3")"
finish_case
