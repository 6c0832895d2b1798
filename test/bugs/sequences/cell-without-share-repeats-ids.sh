#!/usr/bin/env bash
# An integer sequence of cell-1 has used 98.7% of its range, so an empty cell can get no share of it.
# Expected: `cell add` refuses that cell, and accepts it once the column is a bigint. The cell then issues no ID of cell-1.
. "$(dirname "$0")/../lib.sh"
start_cluster
run_on_cells "CREATE TABLE org(id int PRIMARY KEY); CREATE TABLE ticket(id serial PRIMARY KEY, org int NOT NULL)"
run_on_source "INSERT INTO org VALUES (1); INSERT INTO ticket(org) VALUES (1); SELECT setval('ticket_id_seq', 2120000000)" >/dev/null || exit
run_on_target "INSERT INTO org VALUES (3)" || exit
printf '%s\n' 'root: {table: org, key: id}' 'default_columns: [org]' >"$work_directory/tenancy.yaml"
{ apply_tenancy "$work_directory/tenancy.yaml" && cellshift cell add cell-1 --dsn "$CELL_1_DSN"; } >/dev/null || exit

output=$(cellshift cell add cell-2 --dsn "$CELL_2_DSN" 2>&1); expect_equal "exit status of cell add" 1 $?
expect_equal "refusals that name the sequence" 1 "$(grep -c "too little of the range of public.ticket_id_seq" <<<"$output")"
run_on_cells "ALTER TABLE ticket ALTER id TYPE bigint; ALTER SEQUENCE ticket_id_seq AS bigint"
cellshift cell add cell-2 --dsn "$CELL_2_DSN" >/dev/null || record_failure "the widened cell is refused"
expect_equal "new ID is above those of cell-1" t "$(run_on_target "INSERT INTO ticket(org) VALUES (3) RETURNING id > 2120000000")"
finish_case
