#!/bin/bash
# Tenant 1 creates the immutable blob 5, and references it only after its move. The target has the same unique digest in blob 6.
# Expected: the move is refused, or the reference is accepted. Control: the target's blob has another digest.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
start_cluster
create_fixture
target_digest=aa; is_control && target_digest=bb
run_on_cells "CREATE TABLE blob(id bigint PRIMARY KEY, digest text UNIQUE); CREATE TABLE file(id bigint PRIMARY KEY, org int NOT NULL, blob bigint REFERENCES blob); CREATE INDEX ON file(blob)"
run_on_target "INSERT INTO org VALUES (3); INSERT INTO blob VALUES (6, '$target_digest'); INSERT INTO file VALUES (3, 3, 6)" || exit
register_cells 'public.blob: {kind: shared, immutable: true}'
run_on_router "INSERT INTO blob VALUES (5, 'aa')" || exit
start_move_or_accept_refusal
run_cutover_or_accept_refusal
expect_equal "error of the first reference" "" "$(try_sql "$(get_router_dsn 1)" "INSERT INTO file VALUES (1, 1, 5)")"
finish_case
