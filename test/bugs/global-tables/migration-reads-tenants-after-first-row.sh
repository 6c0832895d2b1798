#!/usr/bin/env bash
# One statement of a migration fills a column of the global users from the members, where it is NULL. The first row has a value, so its subquery does not run.
# Expected (docs/global-tables.md, "Migrations"): the statement fails on the replica, the replica keeps and reports the value, or the user has it. CONTROL=1 leaves the first row NULL too.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
. "$(dirname "$0")/../support/global_fixture.bash"
start_cluster
create_global_fixture ", role text"
run_on_source "INSERT INTO users VALUES (1, 'a@example.com', $(is_control && echo NULL || echo "'owner'")), (2, 'b@example.com', NULL)" || exit
register_global_cells
wait_for_replica && run_as_tenant 3 "INSERT INTO member VALUES (3, 3, 2, 'admin')" || exit
if ! output=$(run_migration psql -Xq -v ON_ERROR_STOP=1 -c "UPDATE users SET role = coalesce(role, (SELECT min(role) FROM member WHERE user_id = users.id));
  ALTER TABLE member DROP role" 2>&1 </dev/null); then
  [[ $output = *"derives a write of global table"* ]] ||
    expect_equal "kept write" "(2,b@example.com,admin)" "$(run_sql "$CELL_2_DSN" "SELECT new_row FROM cellshift.global_migrated_write WHERE is_discarded")"
  finish_case
fi
wait_for_replica || exit
expect_equal "role of the user" admin "$(run_on_source "SELECT role FROM users WHERE id = 2")"
finish_case
