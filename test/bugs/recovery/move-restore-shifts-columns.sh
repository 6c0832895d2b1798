#!/usr/bin/env bash
# A copy audit has preserved a row that the owner lacks. A migration then drops one text column of its table and adds another,
# and the operator runs `move restore --confirm all`.
# Expected: each value is restored to its own column, or the key is refused.
# CONTROL=1 runs no migration.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/operator_functions.bash"
start_cluster
create_fixture
run_on_cells "CREATE TABLE account(id bigint PRIMARY KEY, org int NOT NULL, api_token text, display_name text)"
run_on_source "INSERT INTO account VALUES (1, 1, 'secret-token', 'Ada')" || exit
register_cells
cellshift move start 1 --to cell-2 --no-reverse --wait --timeout 60s >/dev/null && wait_until 60 has_fence_state "$CELL_1_DSN" 1 sealed &&
  wait_until 60 has_fence_state "$CELL_2_DSN" 1 active || exit
sleep 2
run_on_router "DELETE FROM account WHERE id = 1" && cellshift move audit 1 --timeout 60s >/dev/null || exit
# This move repairs the old copy, as a reverse replication does after an explained audit.
cellshift move start 1 --to cell-1 --cutover manual >/dev/null && require_phase ready && cellshift move abort 1 --timeout 60s >/dev/null || exit
[ -n "${CONTROL:-}" ] || run_on_cells "ALTER TABLE account DROP api_token, ADD biography text"

cellshift move restore 1 --dsn "$CELL_1_DSN" --timeout 60s 2>/dev/null | tail -2
cellshift move restore 1 --dsn "$CELL_1_DSN" --timeout 60s --confirm all 2>&1 | tail -2
run_on_router "SELECT to_json(account) FROM account"
expect_equal "rows with another display_name" 0 "$(run_on_router "SELECT count(*) FROM account WHERE display_name IS DISTINCT FROM 'Ada'")"
finish_case
