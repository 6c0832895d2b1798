#!/usr/bin/env bash
# During a move, a direct transaction inserts a shared row, calls check_owner, writes the tenant's row, and resets its settings.
# Expected: the shared row travels. CONTROL=1 omits RESET ALL.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../documented/helpers.bash"
start_cluster
create_fixture
run_on_cells "CREATE TABLE users(id int PRIMARY KEY)"
register_cells 'public.users: shared'
start_ready_move
reset_sql="RESET ALL;"; is_control && reset_sql=
run_on_source "BEGIN; INSERT INTO users VALUES (1); SELECT cellshift.check_owner('1'); UPDATE proj SET n = 1 WHERE id = 1; $reset_sql COMMIT" >/dev/null || exit
run_cutover
expect_equal "the created row" 1 "$(run_on_router "SELECT count(*) FROM users")"
finish_case
