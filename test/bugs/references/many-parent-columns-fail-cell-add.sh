#!/usr/bin/env bash
# https://github.com/toluaina/pgsync/issues/149 (adapted): generated SQL for a wide table exceeds 100 function arguments.
# An attachment belongs to a row of one of 50 tables, through one nullable foreign key each. `cell add` and a move must succeed.
# CONTROL=1 has 40 tables.
. "$(dirname "$0")/../lib.sh"
table_count=50; [ -z "${CONTROL:-}" ] || table_count=40
start_cluster; create_fixture
schema= columns= rules=
for ((index = 1; index <= table_count; index++)); do
  schema+="CREATE TABLE owner_$index(id int PRIMARY KEY, org int NOT NULL REFERENCES org);"
  columns+=", owner_$index int REFERENCES owner_$index"
  rules+="${rules:+, }{parent: {column: owner_$index, table: public.owner_$index}}"
done
run_on_cells "$schema CREATE TABLE attachment(id int PRIMARY KEY $columns)"
run_on_source "INSERT INTO owner_7 VALUES (1, 1); INSERT INTO attachment(id, owner_7) VALUES (1, 1)" || exit
if ! output=$(register_cells "public.attachment: {any_of: [$rules]}" 2>&1); then record_failure "registration of the cells: $output"; exit; fi
start_ready_move
run_on_router "INSERT INTO attachment(id, owner_7) VALUES (2, 1)" || exit
run_cutover
expect_equal "attachments on the target" 2 "$(run_on_target "SELECT count(*) FROM attachment")"
finish_case
