#!/usr/bin/env bash
# The table upload has 50 MB, free space in its middle pages, and no index on the type column. While the move is ready, tenant 1 inserts the first upload of type Note.
# Expected: the write or the cutover is refused, or the tenant reads the upload afterwards. Control: there is no free space, so the row is in the last page.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
start_cluster
create_fixture
run_on_cells "CREATE TABLE upload(id bigint PRIMARY KEY, model_type text NOT NULL, model_id bigint NOT NULL, body text); CREATE INDEX ON upload(model_id)"
run_on_source "INSERT INTO note VALUES (10, 1)" "INSERT INTO upload SELECT id, 'Proj', 3, repeat('x', 950) FROM generate_series(1, 50000) id" || exit
is_control || run_on_source "DELETE FROM upload WHERE id BETWEEN 25000 AND 25100" || exit
run_on_source "VACUUM (ANALYZE, INDEX_CLEANUP ON) upload" || exit
register_cells 'public.upload: {any_of: [{parent: {column: model_id, table: public.proj}, when: {model_type: Proj}}]}'
start_move_or_accept_refusal
run_on_router "INSERT INTO upload SELECT id, 'Proj', 1, repeat('x', 950) FROM generate_series(50001, 50020) id" \
  "INSERT INTO upload VALUES (60000, 'Note', 10, repeat('x', 950)) RETURNING 'position of the row: ' || ctid" || finish_case
request_lasting_cutover 1 20s >/dev/null 2>&1
echo "phase $(get_move_field phase): $(get_move_field waiting_for)"
expect_equal "acknowledged uploads" 1 "$(run_on_router "SELECT count(*) FROM upload WHERE id = 60000")"
finish_case
