#!/usr/bin/env bash
# A transaction on the source deletes an unused row of a reference table before the cutover, and commits after the revert. Between them the tenant starts to use that row.
# The revert must wait, or the deletion must fail: the owner's foreign key must hold. CONTROL=1 begins the deletion after the cutover.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
start_cluster
create_fixture
run_on_cells "CREATE TABLE plan(id int PRIMARY KEY, name text); INSERT INTO plan VALUES (1, 'free'), (2, 'team');
  CREATE TABLE subscription(id int PRIMARY KEY, org int NOT NULL, plan int NOT NULL REFERENCES plan)"
register_cells 'public.plan: reference'
start_ready_move
open_session deletion "$CELL_1_APP_DSN"
is_control || run_in_session deletion "BEGIN; DELETE FROM plan WHERE id = 2"
run_cutover 20s
wait_until 15 has_result "$CELL_1_DSN" "SELECT state FROM cellshift.ownership WHERE tenant = '1'" importing || echo "cell-1 is not importing"
is_control && run_in_session deletion "BEGIN; DELETE FROM plan WHERE id = 2"
run_on_router "INSERT INTO subscription VALUES (1, 1, 2)" || exit
cellshift move revert 1 --timeout 12s 2>&1 | tail -2
run_in_session deletion COMMIT
echo "owner: $(get_owner_cell)"
expect_equal "the tenant's plan" team "$(run_on_router "SELECT name FROM subscription JOIN plan ON plan.id = subscription.plan WHERE org = 1" 2>&1)"
finish_case
