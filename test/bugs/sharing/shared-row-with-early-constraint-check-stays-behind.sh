#!/usr/bin/env bash
# A direct transaction inserts a row of the shared table tag, runs SET CONSTRAINTS ALL IMMEDIATE, and only then calls check_owner for tenant 1.
# Expected: the tenant reads that row after the cutover. CONTROL=1 defers the constraints instead.
. "$(dirname "$0")/../lib.sh"
constraint_mode=IMMEDIATE
[ "${CONTROL:-}" = 1 ] && constraint_mode=DEFERRED
start_cluster
create_fixture
run_on_cells "CREATE TABLE tag(id int PRIMARY KEY); ALTER TABLE proj ADD tag int REFERENCES tag"
register_cells 'public.tag: shared'
run_on_source BEGIN "INSERT INTO tag VALUES (1)" "SET CONSTRAINTS ALL $constraint_mode" "SELECT cellshift.check_owner('1')" COMMIT >/dev/null || exit
start_ready_move
run_cutover
expect_equal "keys of tag after the cutover" 1 "$(run_on_router "SELECT id FROM tag")"
finish_case
