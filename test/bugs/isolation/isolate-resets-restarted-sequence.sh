#!/usr/bin/env bash
# Isolate copies the sequence values of local tables, also after setval(..., false) or RESTART WITH. CONTROL=1 uses setval(..., true).
. "$(dirname "$0")/../lib.sh"
start_cluster
create_fixture
run_on_target "INSERT INTO org VALUES (3); INSERT INTO proj(id, org, path) VALUES (1, 3, 'resident')" || exit
run_on_cells "CREATE TABLE job(id serial PRIMARY KEY); INSERT INTO job VALUES (1), (2);
  DO 'BEGIN PERFORM setval(''job_id_seq'', 3, ${CONTROL:-0} = 1); END'"
register_cells 'public.job: local'
start_ready_move --on-collision isolate
run_cutover
expect_equal "new ID is above the copied ones" t "$(run_on_router "INSERT INTO job DEFAULT VALUES RETURNING id > 2" 2>&1)"
finish_case
