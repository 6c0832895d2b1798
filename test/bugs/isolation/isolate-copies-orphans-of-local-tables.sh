#!/usr/bin/env bash
# Isolate omits a local row that references a resident, but must not copy the local rows that reference the omitted one.
# The tenant's database must satisfy its foreign keys. CONTROL=1 gives the parent row no reference to a resident.
. "$(dirname "$0")/../lib.sh"
start_cluster
create_fixture
run_on_target "INSERT INTO org VALUES (3); INSERT INTO proj(id, org, path) VALUES (1, 3, 'resident')" || exit
run_on_cells "CREATE TABLE export_job(id int PRIMARY KEY, project bigint REFERENCES proj);
  CREATE TABLE export_file(id int PRIMARY KEY, job int NOT NULL REFERENCES export_job, content text)"
run_on_target "INSERT INTO export_job VALUES (1, $([ "${CONTROL:-}" = 1 ] && echo NULL || echo 1)); INSERT INTO export_file VALUES (1, 1, 'data of tenant 3')" || exit
register_cells 'public.export_job: {kind: local, on_isolate: copy}' 'public.export_file: {kind: local, on_isolate: copy}'
start_ready_move --on-collision isolate
run_cutover
expect_equal "rows that violate the foreign key" "" "$(run_on_router "SELECT content FROM export_file WHERE job NOT IN (SELECT id FROM export_job)")"
finish_case
