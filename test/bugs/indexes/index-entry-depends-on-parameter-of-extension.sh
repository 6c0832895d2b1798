#!/usr/bin/env bash
# An index's function uses pg_trgm's operator %, which reads pg_trgm.similarity_threshold. A client with another threshold has written a row.
# Expected: the move does not proceed, or an index scan finds the row after the cutover. Control: the function's definition sets the parameter.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
start_cluster
create_fixture
set_clause=; is_control && set_clause="SET pg_trgm.similarity_threshold = 0.9"
run_on_cells "CREATE EXTENSION pg_trgm; SELECT FROM show_limit();
  CREATE FUNCTION classify_path(text) RETURNS text LANGUAGE plpgsql IMMUTABLE $set_clause AS 'BEGIN RETURN (\$1 OPERATOR(public.%) ''doc'')::text; END';
  CREATE INDEX ON proj USING ${METHOD:-btree} (classify_path(path))"
run_on_source "SET pg_trgm.similarity_threshold = 0.9" "INSERT INTO proj(id, org, path) VALUES (10, 1, 'docs')" || exit
register_cells
count_indexed_rows() { run_on_router "SET enable_seqscan = off" "SET pg_trgm.similarity_threshold = 0.9" "SELECT count(*) FROM proj WHERE classify_path(path) = 'false' AND org = 1"; }
wait_until 30 has_result "$(get_router_dsn 1)" "SELECT 1" 1 && [ "$(count_indexed_rows)" = 3 ] || exit
start_move_or_accept_refusal
run_cutover_or_accept_refusal
row_count=$(count_indexed_rows) || exit
expect_equal "rows of the index scan after the cutover" 3 "$row_count"
finish_case
