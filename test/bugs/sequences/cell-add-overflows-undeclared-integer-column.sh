#!/usr/bin/env bash
# A bigint sequence has used 99.9% of the integer range, and the undeclared integer column subject_id holds its IDs.
# Expected: `cell add` is refused and changes no sequence. With the printed entry, completed with the table, the IDs still fit.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
start_cluster
run_on_cells "CREATE TABLE org(id int PRIMARY KEY); CREATE TABLE event(id bigserial PRIMARY KEY, org int NOT NULL); CREATE TABLE link(org int NOT NULL, subject_id int)"
run_on_source "INSERT INTO org VALUES (1); SELECT setval('event_id_seq', 2146000000)" >/dev/null || exit
file=$work_directory/tenancy.yaml
printf '%s\n' 'root: {table: org, key: id}' 'default_columns: [org]' >"$file"
apply_tenancy "$file" >/dev/null || exit
insert_link() { try_sql "$1" "WITH inserted AS (INSERT INTO event(org) VALUES (1) RETURNING id) INSERT INTO link SELECT 1, id FROM inserted"; }

output=$(cellshift cell add cell-1 --dsn "$CELL_1_DSN" 2>&1); expect_equal "exit status of cell add" 1 $?
expect_equal "insert after the refusal" "" "$(insert_link "$CELL_1_APP_DSN")"
sed -n '/^---$/,${s/to: none/to: event/;p}' <<<"$output" >>"$file"
{ apply_tenancy "$file" && cellshift cell add cell-1 --dsn "$CELL_1_DSN"; } >/dev/null || record_failure "the declared cell is refused"
expect_equal "insert after cell add" "" "$(insert_link "$CELL_1_APP_DSN")"
finish_case
