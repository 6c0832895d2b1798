#!/usr/bin/env bash
# A client sends PREPARE TRANSACTION outside a transaction block. PostgreSQL warns, answers ROLLBACK and prepares nothing.
# Expected: the router does the same. A prepared transaction that nobody ends blocks every move from its cell.
# CONTROL=1 sends the statement on a direct connection.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
start_cluster --pg-setting max_prepared_transactions=2
create_fixture
register_cells
dsn=$(get_router_dsn 2)
is_control && dsn=$CELL_1_APP_DSN
expect_equal "command tag" ROLLBACK "$(psql -XAt "$dsn" -c "PREPARE TRANSACTION 'job'" 2>/dev/null)"
expect_equal "prepared transactions" 0 "$(run_on_source "SELECT count(*) FROM pg_prepared_xacts")"
finish_case
