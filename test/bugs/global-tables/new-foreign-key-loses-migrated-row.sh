#!/usr/bin/env bash
# A migration inserts a global row, and references it through a new foreign key. An earlier insertion on the home was rolled back, so its run generates another key.
# Expected: a conflict, and the member keeps its row. CONTROL=1 omits that insertion.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
. "$(dirname "$0")/../support/global_fixture.bash"
start_cluster
create_global_fixture
run_on_cells "CREATE TABLE team(id serial PRIMARY KEY, name text NOT NULL UNIQUE)"
run_on_source "INSERT INTO users VALUES (1, 'user@example.com')" || exit
register_global_cells 'public.team: global'
wait_for_replica && run_as_tenant 3 "INSERT INTO member VALUES (3, 3, 1)" || exit
is_control || run_on_home "BEGIN; INSERT INTO team(name) VALUES ('rolled back'); ROLLBACK" || exit
run_migration psql -Xq -c "INSERT INTO team(name) VALUES ('default'); ALTER TABLE member ADD team int REFERENCES team ON DELETE CASCADE;
  UPDATE member SET team = (SELECT id FROM team WHERE name = 'default')" </dev/null >"$work_directory/output" 2>&1
echo "exit status $?: $(tail -1 "$work_directory/output")"
wait_for_replica 5
expect_equal "team of the member" default "$(run_as_tenant 3 "SELECT name FROM member JOIN team ON team.id = member.team WHERE org = 3")"
finish_case
