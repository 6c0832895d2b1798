#!/usr/bin/env bash
# Two customers sign up with the key 9: one on cell-2 in a prepared transaction, and one on cell-1. The prepared transaction then commits.
# Expected: one sign-up fails, or the router refuses the key. Control: the transaction on cell-2 is open instead of prepared.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
start_cluster --pg-setting max_prepared_transactions=10
create_fixture
register_cells
open_session second_customer "$CELL_2_APP_DSN"
errors=$(run_in_session second_customer "BEGIN; INSERT INTO org VALUES (9); INSERT INTO proj(id, org, path) VALUES (92, 9, 'second')")
is_control || errors+=$(run_in_session second_customer "PREPARE TRANSACTION 'sign_up'")
errors+=$(try_sql "$CELL_1_APP_DSN" "INSERT INTO org VALUES (9); INSERT INTO proj(id, org, path) VALUES (91, 9, 'first')")
query="SELECT path FROM proj WHERE org = 9"
wait_until 15 has_result "$(get_router_dsn 9)" "$query" first
commit_statement="COMMIT PREPARED 'sign_up'"; is_control && commit_statement=COMMIT
errors+=$(run_in_session second_customer "$commit_statement")
[ -z "$errors" ] || { echo "a sign-up has failed: $errors"; finish_case; }
expect_match "project that the second customer reads" '^(second|.*(ERROR|FATAL).*)$' "$(try_sql "$(get_router_dsn 9)" "$query")"
finish_case
