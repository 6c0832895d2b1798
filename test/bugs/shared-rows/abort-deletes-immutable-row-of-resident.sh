#!/usr/bin/env bash
# A resident of the target stores content with INSERT ON CONFLICT DO NOTHING in an immutable table, to which the move has copied the same row. The move is aborted.
# Expected: the resident's row is present, and its reference is accepted. Control: no abort.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
start_cluster
create_fixture
run_on_cells "CREATE TABLE blob(hash text PRIMARY KEY, content text); CREATE TABLE file(id bigint PRIMARY KEY, org int NOT NULL, hash text REFERENCES blob); CREATE INDEX ON file(hash)"
run_on_source "INSERT INTO blob VALUES ('h1', 'licence'); INSERT INTO file VALUES (1, 1, 'h1')" && run_on_target "INSERT INTO org VALUES (3)" || exit
register_cells 'public.blob: {kind: shared, immutable: true}'
start_ready_move
resident_dsn=$(get_router_dsn 3)
run_sql "$resident_dsn" "INSERT INTO blob VALUES ('h1', 'licence') ON CONFLICT DO NOTHING" || exit
is_control || cellshift move abort 1 --timeout 60s >/dev/null 2>&1 || exit
expect_equal "content that the resident has stored" licence "$(run_sql "$resident_dsn" "SELECT content FROM blob WHERE hash = 'h1'")"
expect_equal "error of the resident's reference" "" "$(try_sql "$resident_dsn" "INSERT INTO file VALUES (2, 3, 'h1')")"
finish_case
