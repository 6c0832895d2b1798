#!/usr/bin/env bash
# On the old cell, a superuser calls a function that inserts a row of the moved tenant, and has a handler for assert_failure.
# Expected: the call fails, or its row is on the owner. CONTROL=1 calls it as the application's role.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
start_cluster
create_fixture
run_on_cells "CREATE FUNCTION try_insert() RETURNS void LANGUAGE plpgsql AS 'BEGIN INSERT INTO proj(id, org) VALUES (10, 1); EXCEPTION WHEN assert_failure OR OTHERS THEN NULL; END'"
register_cells; start_ready_move; run_cutover
dsn=$CELL_1_DSN; is_control && dsn=$CELL_1_APP_DSN
if run_sql "$dsn" "SELECT try_insert()" >/dev/null; then expect_equal "row of the acknowledged call" 1 "$(run_on_router "SELECT count(*) FROM proj WHERE id = 10")"; fi
finish_case
