#!/usr/bin/env bash
# A tenant's table references a global table through a NOT ENFORCED foreign key (PostgreSQL 18), which the tenancy file also declares as dangling.
# Expected: the deletion of an unreferenced global row succeeds, as on PostgreSQL. If it is refused, the statement in the hint runs.
# CONTROL=1 omits the foreign key.
. "$(dirname "$0")/../lib.sh"
constraint="REFERENCES users NOT ENFORCED"; [ -z "${CONTROL:-}" ] || constraint=
start_cluster
run_on_cells "CREATE TABLE users(id int PRIMARY KEY); CREATE TABLE org(id int PRIMARY KEY);
  CREATE TABLE proj(id bigint PRIMARY KEY, org int NOT NULL REFERENCES org, author int $constraint)"
run_on_source "INSERT INTO users VALUES (1), (2); INSERT INTO org VALUES (1); INSERT INTO proj VALUES (1, 1, 1)" || exit
printf '%s\n' 'root: {table: public.org, key: id}' 'default_columns: [org]' 'global_home: cell-1' 'tables: {public.users: global}' \
  'references: [{from: public.proj, column: author, to: public.users, dangling: true}]' >"$work_directory/tenancy.yaml"
{ apply_tenancy "$work_directory/tenancy.yaml" && cellshift cell add cell-1 --dsn "$CELL_1_DSN" && cellshift cell add cell-2 --dsn "$CELL_2_DSN"; } >/dev/null || exit
output=$(run_on_source "DELETE FROM users WHERE id = 2" 2>&1)
expect_equal "error of the deletion" "" "$(head -1 <<<"$output")"
expect_equal "error of the hint's statement" "" "$(grep '^ALTER TABLE' <<<"$output" | run_on_source 2>&1 | head -1)"
finish_case
