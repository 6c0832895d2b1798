#!/usr/bin/env bash
# A transaction on the target deletes the unused rows of a reference table, and commits after the cutover. Meanwhile the tenant starts to use one of them.
# The cutover must wait, or the deletion must fail: the owner's foreign key must hold. CONTROL=1 commits the deletion before the cutover, which then waits.
. "$(dirname "$0")/../lib.sh"
start_cluster
create_fixture
run_on_cells "CREATE TABLE plan(id int PRIMARY KEY, name text); INSERT INTO plan VALUES (1, 'free'), (2, 'team');
  CREATE TABLE subscription(id int PRIMARY KEY, org int NOT NULL, plan int NOT NULL REFERENCES plan)"
register_cells 'public.plan: reference'
start_ready_move

run_on_target <<SQL &
BEGIN;
DELETE FROM plan WHERE id = 2;
\! touch $work_directory/open; until [ -e $work_directory/stop ]; do sleep 0.05; done
COMMIT;
SQL
deletion_pid=$!
commit_deletion() { touch "$work_directory/stop"; wait "$deletion_pid"; }
until [ -e "$work_directory/open" ]; do kill -0 "$deletion_pid" || exit; sleep 0.05; done
run_on_router "INSERT INTO subscription VALUES (1, 1, 2)" || exit
[ "${CONTROL:-}" != 1 ] || commit_deletion
cellshift move cutover 1 --timeout 20s >/dev/null 2>&1
commit_deletion

echo "phase: $(get_move_field phase)"
expect_equal "the tenant's plan" team "$(run_on_router "SELECT name FROM subscription JOIN plan ON plan.id = subscription.plan WHERE org = 1" 2>&1)"
finish_case
