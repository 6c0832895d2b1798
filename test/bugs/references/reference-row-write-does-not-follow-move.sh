#!/usr/bin/env bash
# During the move, tenant 1 updates a `reference` row that it reaches through another `reference` row, and inserts one that it does not reference yet.
# Expected: the writes or the cutover are refused, or the tenant reads both writes afterwards. Control: the writes are also made on the target.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
start_cluster
create_fixture
run_on_cells "CREATE TABLE price(id int PRIMARY KEY, amount int); CREATE TABLE plan(id int PRIMARY KEY, price int REFERENCES price);
  ALTER TABLE proj ADD plan int REFERENCES plan; INSERT INTO price VALUES (1, 10); INSERT INTO plan VALUES (1, 1); UPDATE proj SET plan = 1"
register_cells 'public.price: reference' 'public.plan: reference'
start_move_or_accept_refusal
writes="UPDATE price SET amount = 20 WHERE id = 1; INSERT INTO plan VALUES (2, 1)"
if is_control; then run_on_cells "$writes"; else run_on_router "$writes" || finish_case; fi
run_cutover_or_accept_refusal
expect_equal "price of project 1" 20 "$(run_on_router "SELECT amount FROM proj JOIN plan ON plan.id = proj.plan JOIN price ON price.id = plan.price WHERE proj.id = 1")"
expect_equal "plan count" 2 "$(run_on_router "SELECT count(*) FROM plan")"
finish_case
