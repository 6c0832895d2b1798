#!/usr/bin/env bash
# Before its move, tenant 1 creates a shared row through a router. The row references a built-in row, which both cells have.
# Expected: the created row travels. CONTROL=1 references the tenant's own row instead.
. "$(dirname "$0")/../lib.sh"
start_cluster
create_fixture
run_on_cells "CREATE TABLE theme(id int PRIMARY KEY, org int, name text); INSERT INTO theme VALUES (1, NULL, 'default');
  CREATE TABLE account(id int PRIMARY KEY, email text, theme int REFERENCES theme);
  CREATE TABLE member(id int PRIMARY KEY, org int NOT NULL, account int REFERENCES account)"
register_cells 'public.account: shared'
run_on_router "INSERT INTO theme VALUES (2, 1, 'custom')" "INSERT INTO account VALUES (1, 'member@example.com', 1); INSERT INTO member VALUES (1, 1, 1)" \
  "INSERT INTO account VALUES (2, 'invited@example.com', $((${CONTROL:-0} ? 2 : 1)))" || exit
start_ready_move
run_cutover
expect_equal "accounts after the cutover" "{1,2}" "$(run_on_router "SELECT array_agg(id ORDER BY id) FROM account")"
finish_case
