#!/usr/bin/env bash
# The target has a pending job of a resident in a `local` queue. Tenant 1 moves with --on-collision isolate.
# Expected: the job exists once in the fleet. Control: there is no collision, so no database is created.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
start_cluster
create_fixture
run_on_cells "CREATE TABLE job(id bigint PRIMARY KEY, command text)"
resident_id=1; is_control && resident_id=500
run_on_target "INSERT INTO org VALUES (3); INSERT INTO proj(id, org) VALUES ($resident_id, 3); INSERT INTO job VALUES (1, 'charge tenant 3')" || exit
register_cells 'public.job: local'
start_move_or_accept_refusal --on-collision isolate
run_cutover_or_accept_refusal
job_count=0
for cell in $(printf '%s\n' cell-1 cell-2 "$(get_owner_cell)" | sort -u); do
  job_count=$((job_count + $(run_sql "$(get_cell_router_dsn "$cell")" "SELECT count(*) FROM job")))
done
expect_equal "pending jobs on all cells" 1 "$job_count"
finish_case
