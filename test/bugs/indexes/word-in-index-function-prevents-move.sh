#!/usr/bin/env bash
# A GIN index's function reads the JSON key 'current_role', and depends only on its argument.
# Expected: the tenant moves. CONTROL=1 names the key 'job_title'.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
start_cluster
create_fixture
json_key=current_role
! is_control || json_key=job_title
run_on_cells "CREATE FUNCTION get_search_vector(profile jsonb) RETURNS tsvector LANGUAGE sql IMMUTABLE RETURN to_tsvector('english', profile ->> '$json_key');
  CREATE TABLE candidate(id bigint PRIMARY KEY, org int NOT NULL, profile jsonb); CREATE INDEX ON candidate USING gin (get_search_vector(profile))"
run_on_source "INSERT INTO candidate VALUES (1, 1, '{\"$json_key\": \"engineer\"}')" || exit
register_cells
start_ready_move
run_cutover
finish_case
