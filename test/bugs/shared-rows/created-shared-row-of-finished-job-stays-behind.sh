#!/usr/bin/env bash
# Tenant 1 creates a shared row through a router, together with a job in a local table that references it. The job is deleted before the cutover.
# The move starts in between. Expected: the row travels, or the move is refused. CONTROL=1 creates jobs without a reference.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
start_cluster
create_fixture
run_on_cells "CREATE TABLE asset(id int PRIMARY KEY); CREATE TABLE job(id int PRIMARY KEY, asset int REFERENCES asset);
  CREATE TABLE attachment(id int PRIMARY KEY, org int NOT NULL, asset int REFERENCES asset)"
register_cells 'public.asset: shared' 'public.job: local'
create_asset() { run_on_router "INSERT INTO asset VALUES ($1); INSERT INTO job VALUES ($1, $(is_control && echo NULL || echo "$1"))" || exit; }
create_asset 1
start_move_or_accept_refusal
run_on_source "DELETE FROM job" || exit
run_cutover_or_accept_refusal
expect_equal "the created row after the cutover" 1 "$(run_on_router "SELECT id FROM asset WHERE id = 1")"
finish_case
