#!/usr/bin/env bash
# The target has a resident's pending job, and a history of migrations with its own times. Both tables are `local`.
# Expected: --on-collision isolate names them, and after on_isolate the new cell has the history and no job.
. "$(dirname "$0")/../lib.sh"
start_cluster
create_fixture
run_on_cells "CREATE TABLE job(command text); CREATE TABLE history(run_on timestamptz); INSERT INTO history VALUES (now())"
run_on_target "INSERT INTO org VALUES (3); INSERT INTO proj(id, org, path) VALUES (1, 3, 'resident'); INSERT INTO job VALUES ('charge')" || exit
register_cells 'public.job: local' 'public.history: local'
expect_equal "refusals" 1 "$(cellshift move start 1 --to cell-2 --on-collision isolate --wait --timeout 60s 2>&1 | grep -m1 -c 'public.history, public.job.*on_isolate')"
sed -i 's/job: local/job: {kind: local, on_isolate: omit}/; s/history: local/history: {kind: local, on_isolate: copy}/' "$work_directory/tenancy.yaml"
{ apply_tenancy "$work_directory/tenancy.yaml" && cellshift move start 1 --to cell-2 --on-collision isolate --wait --timeout 60s; } >/dev/null || exit
expect_equal "jobs and history" "0|1" "$(run_on_router "SELECT (SELECT count(*) FROM job), (SELECT count(*) FROM history)")"
finish_case
