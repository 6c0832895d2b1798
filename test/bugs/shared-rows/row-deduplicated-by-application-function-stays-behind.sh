#!/usr/bin/env bash
# Tenant 1 stores an immutable row with ON CONFLICT DO NOTHING. The table has a generated key, and a unique index on a function of the application.
# The result must not depend on whether a neighbour had stored the same content. CONTROL=1 indexes a built-in function.
. "$(dirname "$0")/../lib.sh"
start_cluster
create_fixture
function_name=compute_digest; [ "${CONTROL:-0}" = 1 ] && function_name=md5
run_on_cells "CREATE FUNCTION compute_digest(body text) RETURNS text IMMUTABLE RETURN md5(body);
  CREATE TABLE blob(body text, id uuid PRIMARY KEY DEFAULT gen_random_uuid()); CREATE UNIQUE INDEX ON blob ($function_name(body));
  CREATE TABLE file(id int PRIMARY KEY, org int NOT NULL, blob uuid REFERENCES blob)"
register_cells 'public.blob: {kind: shared, immutable: true}'
for tenant in 2 1; do run_sql "$(get_router_dsn $tenant)" "INSERT INTO blob VALUES ('content') ON CONFLICT DO NOTHING" || exit; done
start_ready_move
run_cutover
expect_equal "the stored row after the cutover" content "$(run_on_router "SELECT body FROM blob")"
finish_case
