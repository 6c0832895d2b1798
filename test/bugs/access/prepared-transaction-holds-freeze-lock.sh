#!/usr/bin/env bash
# A role that can only log in takes the advisory lock of a moving tenant's freeze in a prepared transaction.
# Expected: the tenant stays writable. CONTROL=1 locks another key.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
start_cluster --pg-setting max_prepared_transactions=2
create_fixture
run_as_admin_on_cells "CREATE ROLE guest LOGIN PASSWORD 'guest'"
register_cells; start_ready_move
seed=1; is_control && seed=1001
guest_dsn="postgres://guest:guest@${CELL_1_DSN#*@}"
# The controllers terminate a session that they find with the lock.
wait_until 60 run_sql "$guest_dsn" "BEGIN; SELECT pg_advisory_xact_lock(hashtextextended('1' COLLATE \"C\", $seed)); PREPARE TRANSACTION 'held'" || exit
expect_equal "write beside the prepared transaction" committed "$(try_sql "$CELL_1_APP_DSN" "UPDATE proj SET n = n + 1 WHERE id = 1 RETURNING 'committed'")"
finish_case
