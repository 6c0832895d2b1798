#!/usr/bin/env bash
# Tenant 1 reads the ID of its project, and moves with --on-collision remap. On the same router connection it reads that ID again.
# It then updates the ID on a direct connection after check_owner. Expected: neither statement reaches the resident's row. Control: the resident has another ID.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
start_cluster
run_on_cells "CREATE TABLE org(id int PRIMARY KEY); CREATE TABLE proj(id bigserial PRIMARY KEY, org int NOT NULL, body text);
  CREATE TABLE note(id bigint PRIMARY KEY, proj bigint NOT NULL REFERENCES proj)"
resident_id=1; is_control && resident_id=500
run_on_source "INSERT INTO org VALUES (1), (2); INSERT INTO proj(org, body) VALUES (1, 'own')" || exit
run_on_target "INSERT INTO org VALUES (3); INSERT INTO proj VALUES ($resident_id, 3, 'resident'); SELECT FROM setval('proj_id_seq', $resident_id)" || exit
register_cells 'public.proj: {column: org, remap: true}'
open_session client "$(get_router_dsn 1)"
project_id=$(run_in_session client "SELECT id FROM proj WHERE org = 1")
start_move_or_accept_refusal --on-collision remap
run_cutover_or_accept_refusal
expect_match "read by the old ID" '^(own|(ERROR|FATAL).*|)$' "$(run_in_session client "SELECT body FROM proj WHERE id = $project_id")"
try_sql "$CELL_2_APP_DSN" "BEGIN" "SELECT FROM cellshift.check_owner('1')" "UPDATE proj SET body = 'overwritten' WHERE id = $project_id" "SELECT FROM cellshift.check_owner('1')" "COMMIT"
expect_equal "row of the resident" resident "$(run_sql "$(get_router_dsn 3)" "SELECT body FROM proj WHERE org = 3")"
finish_case
