#!/bin/bash
# Tenant 1 has created a shared row that it does not reference. A row of the local table login references it.
# Expected: the tenant moves, and the row stays with its referrer. CONTROL=1 inserts the row without naming a tenant.
. "$(dirname "$0")/../lib.sh"
start_cluster
create_fixture
run_on_cells "CREATE TABLE person(id bigint PRIMARY KEY); CREATE TABLE seat(id bigint PRIMARY KEY, org int NOT NULL, person_id bigint REFERENCES person);
  CREATE TABLE login(id bigint PRIMARY KEY, person_id bigint REFERENCES person)"
register_cells 'public.person: shared' 'public.login: local'
dsn=$(get_router_dsn 1)
if [ "${CONTROL:-0}" = 1 ]; then dsn=$CELL_1_APP_DSN; fi
run_sql "$dsn" "INSERT INTO person VALUES (1); INSERT INTO login VALUES (1, 1)" || exit

start_move
cellshift move wait 1 --phase ready --timeout 60s >/dev/null 2>&1
expect_equal "error of the move" "" "$(cellshift move status 1 | grep -m1 'reference:')"
finish_case
