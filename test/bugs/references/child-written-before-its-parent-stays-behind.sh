#!/usr/bin/env bash
# docs/references.md: during the move, the tenant inserts a child through a router, and its parent in a later transaction. The rule has no foreign key.
# A cutover between the two must wait, or take the child along. CONTROL=1 inserts the parent before the cutover.
. "$(dirname "$0")/../lib.sh"
start_cluster
create_fixture
run_on_cells "CREATE TABLE upload(id bigint PRIMARY KEY, proj bigint NOT NULL)"
register_cells 'public.upload: {parent: {column: proj, table: public.proj}}'
start_ready_move
insert_parent() { run_on_router "INSERT INTO proj(id, org, path) VALUES (10, 1, 'd')" || exit; }
run_on_router "INSERT INTO upload VALUES (1, 10)" || exit
[ "${CONTROL:-}" != 1 ] || insert_parent
request_lasting_cutover 1 20s >/dev/null 2>&1
[ "${CONTROL:-}" = 1 ] || insert_parent
require_phase moved
expect_equal "the acknowledged child" 1 "$(run_on_router "SELECT count(*) FROM upload JOIN proj ON proj.id = upload.proj WHERE org = 1")"
finish_case
