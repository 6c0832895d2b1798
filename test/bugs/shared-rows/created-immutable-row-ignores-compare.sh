#!/bin/bash
# Tenant 1 and a resident of the target have each created the immutable blob abc, at different times. The file exempts created_at with `compare`.
# Expected: the tenant moves. CONTROL=1 inserts the tenant's blob without naming a tenant.
. "$(dirname "$0")/../lib.sh"
start_cluster
create_fixture
run_on_cells "CREATE TABLE blob(digest text PRIMARY KEY, body text, created_at timestamptz DEFAULT now());
  CREATE TABLE file(id bigint PRIMARY KEY, org int NOT NULL, digest text REFERENCES blob)"
run_on_target "INSERT INTO org VALUES (3); INSERT INTO blob VALUES ('abc', 'content'); INSERT INTO file VALUES (3, 3, 'abc')" || exit
register_cells 'public.blob: {kind: shared, immutable: true}'
printf '%s\n' 'references:' '  - {from: public.file, column: digest, to: public.blob, compare: [body]}' >>"$work_directory/tenancy.yaml"
apply_tenancy "$work_directory/tenancy.yaml" >/dev/null || exit
dsn=$(get_router_dsn 1)
if [ "${CONTROL:-0}" = 1 ]; then dsn=$CELL_1_APP_DSN; fi
run_sql "$dsn" "INSERT INTO blob VALUES ('abc', 'content'); INSERT INTO file VALUES (1, 1, 'abc')" || exit

start_move
cellshift move wait 1 --phase ready --timeout 60s >/dev/null 2>&1
expect_equal "phase of the move" ready "$(get_move_field phase)"
cellshift move status 1
finish_case
