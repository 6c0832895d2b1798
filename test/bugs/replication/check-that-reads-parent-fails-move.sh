#!/usr/bin/env bash
# https://github.com/PnX-SI/GeoNature/issues/348 (adapted): a load fails because a CHECK function reads a table that is loaded later.
# A check compares an expense with its foreign key's row. All rows are valid, and `move plan` passes. The move must succeed.
# CONTROL=1 omits the check.
. "$(dirname "$0")/../lib.sh"
check=", CHECK (is_within_budget(team, amount))"; [ -z "${CONTROL:-}" ] || check=
start_cluster; create_fixture
run_on_cells "CREATE TABLE team(id int PRIMARY KEY, org int NOT NULL, budget int);
  CREATE FUNCTION is_within_budget(int, int) RETURNS boolean STABLE RETURN EXISTS (SELECT FROM team WHERE id = \$1 AND budget >= \$2);
  CREATE TABLE expense(id int PRIMARY KEY, org int NOT NULL, team int NOT NULL REFERENCES team, amount int $check)"
run_on_source "INSERT INTO team VALUES (1, 1, 100); INSERT INTO expense VALUES (1, 1, 1, 20)" || exit
register_cells
if ! output=$(cellshift move plan 1 --to cell-2 2>&1); then grep -q expense_check <<<"$output" && finish_case; echo "$output"; exit; fi
start_ready_move
run_on_router "INSERT INTO team VALUES (2, 1, 100); INSERT INTO expense SELECT g, 1, 2, 20 FROM generate_series(2, 5) g" || exit
run_cutover; expect_equal_tables team expense
finish_case
