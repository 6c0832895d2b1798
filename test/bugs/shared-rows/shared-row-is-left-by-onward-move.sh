#!/usr/bin/env bash
# Tenant 1 inserts an unreferenced shared row during its move to cell-2, which carries the row. It then moves to cell-3, and the old copies are purged.
# Expected: the tenant still reads the row. Control: a row of the tenant references it.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
start_cluster --cells 3
schema="CREATE TABLE org(id int PRIMARY KEY); CREATE TABLE proj(id bigint PRIMARY KEY, org int NOT NULL); CREATE TABLE note(id bigint PRIMARY KEY, proj bigint NOT NULL REFERENCES proj);
  CREATE TABLE account(id bigint PRIMARY KEY, name text); CREATE TABLE seat(id bigint PRIMARY KEY, org int NOT NULL, account bigint REFERENCES account); CREATE INDEX ON seat(account)"
run_on_cells "$schema"
run_sql "$CELL_3_APP_DSN" "$schema" && run_on_source "INSERT INTO org VALUES (1), (2)" || exit
register_cells 'public.account: shared'
cellshift cell add cell-3 --dsn "$CELL_3_DSN" >/dev/null || exit
start_ready_move
run_on_router "INSERT INTO account VALUES (7, 'invited')" || exit
if is_control; then run_on_router "INSERT INTO seat VALUES (1, 1, 7)" || exit; fi
run_cutover
query="SELECT count(*) FROM account WHERE id = 7"
expect_equal "account after the first move" 1 "$(run_on_router "$query")"
cellshift move start 1 --to cell-3 --wait --timeout 90s >/dev/null 2>&1 && cellshift move purge 1 --timeout 90s >/dev/null 2>&1 || exit
echo "row count on cell-1, cell-2, cell-3: $(run_on_source "$query"), $(run_on_target "$query"), $(run_sql "$CELL_3_APP_DSN" "$query")"
expect_equal "account after the second move" 1 "$(run_on_router "$query")"
finish_case
