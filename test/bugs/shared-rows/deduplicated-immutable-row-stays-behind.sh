#!/usr/bin/env bash
# Tenant 1 stores a content-addressed row with ON CONFLICT DO NOTHING through a router, and references it after its cutover.
# The result must not depend on whether a neighbour had stored the same content. CONTROL=1 omits the neighbour's insert.
. "$(dirname "$0")/../lib.sh"
start_cluster
create_fixture
run_on_cells "CREATE TABLE blob(digest text PRIMARY KEY, body text); CREATE TABLE file(id int PRIMARY KEY, org int NOT NULL, digest text REFERENCES blob)"
register_cells 'public.blob: {kind: shared, immutable: true}'
insert_sql="INSERT INTO blob VALUES ('d', 'content') ON CONFLICT DO NOTHING"
[ "${CONTROL:-}" = 1 ] || run_sql "$(get_router_dsn 2)" "$insert_sql" || exit
start_ready_move
run_on_router "$insert_sql" || exit
run_cutover
expect_equal "the stored row after the cutover" content "$(run_on_router "SELECT body FROM blob WHERE digest = 'd'")"
expect_equal "the reference to it" "" "$(run_on_router "INSERT INTO file VALUES (1, 1, 'd')" 2>&1 | head -1)"
finish_case
