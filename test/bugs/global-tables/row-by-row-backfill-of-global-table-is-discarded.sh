#!/usr/bin/env bash
# A migration copies a value of each member to its global user, with one statement for each row, as an ORM does.
# Expected: the user of a member on the replica has the value, or the command fails and the replica keeps that value.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/global_fixture.bash"
start_cluster
create_global_fixture ", role text"
run_on_source "INSERT INTO users VALUES (1, 'user@example.com')" || exit
register_global_cells
wait_for_replica && run_as_tenant 3 "INSERT INTO member VALUES (3, 3, 1, 'admin')" || exit
run_migration psql -Xq -v ON_ERROR_STOP=1 -c 'DO $$ DECLARE source member; BEGIN
  FOR source IN SELECT * FROM member LOOP UPDATE users SET role = source.role WHERE id = source.user_id; END LOOP; END $$' || {
  expect_equal "kept write" "(1,user@example.com,admin)" "$(run_sql "$CELL_2_DSN" "SELECT new_row FROM cellshift.global_migrated_write WHERE is_discarded")"
  expect_working_replica
  finish_case
}
wait_for_replica || exit
expect_equal "role of the user" admin "$(run_on_source "SELECT role FROM users")"
finish_case
