#!/usr/bin/env bash
# As row-deduplicated-by-application-function-stays-behind.sh, but the unique column's function calls another without its schema. CONTROL=1 qualifies that call.
. "$(dirname "$0")/../lib.sh"
start_cluster
create_fixture
function_name=hash_body; [ "${CONTROL:-0}" = 1 ] && function_name=public.hash_body
run_on_cells "CREATE FUNCTION hash_body(body text) RETURNS text IMMUTABLE RETURN md5(body);
  CREATE FUNCTION compute_digest(body text) RETURNS text IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN $function_name(body); END';
  CREATE TABLE blob(body text, id uuid PRIMARY KEY DEFAULT gen_random_uuid(), digest text GENERATED ALWAYS AS (compute_digest(body)) STORED UNIQUE);
  CREATE TABLE file(id int PRIMARY KEY, org int NOT NULL, blob uuid REFERENCES blob)"
register_cells 'public.blob: {kind: shared, immutable: true}'
for tenant in 2 1; do run_sql "$(get_router_dsn $tenant)" "INSERT INTO blob VALUES ('content') ON CONFLICT DO NOTHING" || exit; done
start_ready_move
run_cutover
expect_equal "the stored row after the cutover" content "$(run_on_router "SELECT body FROM blob")"
finish_case
