#!/usr/bin/env bash
# Tenant 2 stores immutable rows before and during the move, more than one chunk has. Tenant 1 finds them with a SELECT, as find_or_create_by does.
# Expected: it reads and references them after its cutover, and reads another session's after its revert.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
start_cluster
create_fixture
run_on_cells "CREATE TABLE blob(digest text PRIMARY KEY, content text); CREATE TABLE file(id int PRIMARY KEY, org int NOT NULL, digest text REFERENCES blob)"
run_on_source "INSERT INTO blob SELECT n, repeat('x', 1000) FROM generate_series(1, 20000) n; ANALYZE blob" || exit
register_cells 'public.blob: {kind: shared, immutable: true}'
start_ready_move
run_sql "$(get_router_dsn 2)" "INSERT INTO blob VALUES ('a'); INSERT INTO file VALUES (1, 2, 'a')" || exit
run_cutover
expect_equal "rows after the cutover" 20001 "$(run_on_router "SELECT count(*) FROM blob")"
expect_equal "error of the reference" "" "$(try_sql "$(get_router_dsn 1)" "INSERT INTO file VALUES (2, 1, 'a')")"
run_on_target "INSERT INTO blob VALUES ('b')" || exit
cellshift move revert 1 --timeout 60s >/dev/null || exit
expect_equal "rows after the revert" 20002 "$(run_on_router "SELECT count(*) FROM blob")"
finish_case
