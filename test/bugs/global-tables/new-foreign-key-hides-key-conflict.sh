#!/usr/bin/env bash
# A migration inserts a global row, and references it through a new foreign key. Before the home runs it, the application inserts a row with the same key there.
# Expected: a conflict, or the member references the migrated row. CONTROL=1 waits 15 s before that insertion, so that the controllers have read the foreign key.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
. "$(dirname "$0")/../support/global_fixture.bash"
start_cluster
create_global_fixture
run_on_cells "CREATE TABLE team(id serial PRIMARY KEY, name text NOT NULL UNIQUE)"
run_on_source "INSERT INTO users VALUES (1, 'user@example.com')" || exit
register_global_cells 'public.team: global'
wait_for_replica && run_as_tenant 3 "INSERT INTO member VALUES (3, 3, 1)" || exit
cat >"$work_directory/migration.sh" <<'END'
psql -Xq -c "INSERT INTO team(name) VALUES ('default'); ALTER TABLE member ADD team int REFERENCES team ON DELETE CASCADE;
  UPDATE member SET team = (SELECT id FROM team WHERE name = 'default')" || exit
touch "$1/first_run"; until [ -e "$1/continue" ] || [ -e "$1/stop" ]; do sleep 0.1; done
END
run_migration sh "$work_directory/migration.sh" "$work_directory" </dev/null >"$work_directory/output" 2>&1 &
migration_pid=$!
wait_until 60 test -e "$work_directory/first_run" && { ! is_control || sleep 15; } && run_on_home "INSERT INTO team(name) VALUES ('another customer')" || exit
touch "$work_directory/continue"
wait "$migration_pid"; echo "exit status $?: $(tail -1 "$work_directory/output")"
wait_for_replica 5
expect_equal "team of the member" default "$(run_as_tenant 3 "SELECT name FROM member JOIN team ON team.id = member.team WHERE org = 3")"
finish_case
