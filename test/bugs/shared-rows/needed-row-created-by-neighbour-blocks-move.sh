#!/usr/bin/env bash
# During the move the tenant references user 1, and a team that leads to user 2. A neighbour once created user 2, who references user 1, and uses neither.
# Expected: the move takes both. CONTROL=1 lets the tenant create user 2.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
start_cluster
create_fixture
run_on_cells "CREATE TABLE users(id int PRIMARY KEY, manager int REFERENCES users); CREATE TABLE team(id int PRIMARY KEY, leader int REFERENCES users);
  ALTER TABLE proj ADD owner int REFERENCES users, ADD team int REFERENCES team"
register_cells 'public.users: shared' 'public.team: shared'
creator=2; is_control && creator=1
run_on_router "INSERT INTO users VALUES (1)" && run_sql "$(get_router_dsn $creator)" "INSERT INTO users VALUES (2, 1), (3, 2), (4, 3)" &&
  run_on_source "INSERT INTO team VALUES (1, 4)" || exit
start_ready_move
run_on_router "UPDATE proj SET owner = 1, team = 1 WHERE id = 1" || exit
run_cutover
expect_equal users 4 "$(run_on_router "SELECT count(*) FROM users")"
finish_case
