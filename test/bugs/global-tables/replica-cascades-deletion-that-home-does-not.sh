#!/usr/bin/env bash
# Between the replica's and the home's run of a migration that adds the first foreign key, a job replaces a global row by DELETE and INSERT in two transactions.
# Expected: tenants on both cells keep their rows. CONTROL=1 omits the job.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
. "$(dirname "$0")/../support/global_fixture.bash"
start_cluster
create_global_fixture
run_on_cells "CREATE TABLE plan(id int PRIMARY KEY, name text); ALTER TABLE proj ADD plan_id int"
run_on_source "INSERT INTO plan VALUES (1,'a'),(2,'b'); UPDATE proj SET plan_id=1" || exit
register_global_cells 'public.plan: global'
wait_for_replica && run_as_tenant 3 "INSERT INTO proj(id,org,plan_id) VALUES (30,3,1)" || exit
cat >"$work_directory/migration.sh" <<'END'
psql -Xq -c "ALTER TABLE proj ADD FOREIGN KEY (plan_id) REFERENCES plan ON DELETE CASCADE" || exit
touch "$1/first_step"; until [ -e "$1/continue" ] || [ -e "$1/stop" ]; do sleep 0.1; done
END
run_migration sh "$work_directory/migration.sh" "$work_directory" </dev/null & migration_pid=$!
wait_until 60 test -e "$work_directory/first_step" || exit
is_control || { run_on_home "DELETE FROM plan WHERE id=1"; sleep 1; run_on_home "INSERT INTO plan VALUES (1,'c')"; }
touch "$work_directory/continue"; wait "$migration_pid"
wait_for_replica 15
expect_equal "projects on the home" 2 "$(run_as_tenant 1 "SELECT count(*) FROM proj WHERE org=1")"
expect_equal "projects on the replica" 1 "$(run_as_tenant 3 "SELECT count(*) FROM proj WHERE org=3")"
cellshift cell list
finish_case
