#!/usr/bin/env bash
# A reference table has an old row that violates a NOT VALID check constraint. isolate must still resolve the collision.
# CONTROL=1 uses a constraint that the row satisfies.
. "$(dirname "$0")/../lib.sh"
start_cluster
create_fixture
run_on_target "INSERT INTO org VALUES (3); INSERT INTO proj(id, org, path) VALUES (1, 3, 'resident')" || exit
run_on_cells "CREATE TABLE plan(id int PRIMARY KEY, price int); INSERT INTO plan VALUES (1, ${CONTROL:-0}); ALTER TABLE plan ADD CHECK (price > 0) NOT VALID"
register_cells 'public.plan: reference'
cellshift move start 1 --to cell-2 --on-collision isolate >/dev/null || { record_failure "move start failed"; exit; }
require_phase moved
finish_case
