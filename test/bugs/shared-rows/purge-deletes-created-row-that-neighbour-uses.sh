#!/bin/bash
# Tenant 1 has created a shared row that only tenant 2 references, through an entry with `dangling: true`.
# Expected: the row stays on the source, since tenant 1 does not reference it. CONTROL=1 lets tenant 2 create it.
. "$(dirname "$0")/../lib.sh"
start_cluster
create_fixture
run_on_cells "CREATE TABLE person(id bigint PRIMARY KEY, name text); CREATE TABLE seat(id bigint PRIMARY KEY, org int NOT NULL, person_id bigint REFERENCES person);
  CREATE TABLE comment(id bigint PRIMARY KEY, org int NOT NULL, author bigint)"
register_cells 'public.person: shared'
printf '%s\n' 'references:' '  - {from: public.comment, column: author, to: public.person, dangling: true}' >>"$work_directory/tenancy.yaml"
apply_tenancy "$work_directory/tenancy.yaml" >/dev/null || exit
creator=1
if [ "${CONTROL:-0}" = 1 ]; then creator=2; fi
run_sql "$(get_router_dsn "$creator")" "INSERT INTO person VALUES (1, 'Ada')" && run_sql "$(get_router_dsn 2)" "INSERT INTO comment VALUES (1, 2, 1)" || exit

start_ready_move
run_cutover
cellshift move purge 1 --timeout 60s >/dev/null || exit
expect_equal "author of the neighbour's comment" Ada "$(run_sql "$(get_router_dsn 2)" "SELECT name FROM comment JOIN person ON person.id = author WHERE org = 2")"
finish_case
